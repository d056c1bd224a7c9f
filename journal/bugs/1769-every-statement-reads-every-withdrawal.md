# 1769. Each member's statement reads every withdrawal on the ledger

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** After members had saved 80,000 withdrawals, the items of a member with no trades took 57 ms of the office's CPU, where they had taken 2. The cost grows for as long as the ledger does.

**Cause.** `view.leftOut` reads all refused trades, in order to count them and to find those that are written off. By reading, `ownChanges` likewise read all voids and adjustments that went to one party alone.

**Fix.** The office keeps what it has proven of both lists, and an answer reads only the rows that have come since. A member's refusals are counted among its own trades. See [a member's own cost](../a-members-own-cost.md).
After 86,000 withdrawals the same answer took 1.6 ms, where it had taken 1.4 before them.

**Cost.** The first answer after a start or a recovery still reads each list whole. The office keeps about 120 bytes for each void or adjustment that went to one party alone.

**Test.** `TestAMembersItemsCostNothingForRefusedTrades` and `TestEachCallCostsTheSameBesideTenTimesAsManyTradesOfOthers`.

# 1769. Each member's statement reads every withdrawal on the ledger

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** After members had saved 80,000 withdrawals, the items of a member with no trades took 57 ms of the office's CPU, where they had taken 2. The cost grows for as long as the ledger does.

**Cause.** `view.leftOut` reads all refused trades, in order to count them and to find those that are written off. By reading, `ownChanges` likewise read all voids and adjustments that went to one party alone.

**Fix.** None yet, and none was tried. Written-off trades should have a list of their own, and refusals should be counted by stretch.

**Test.** `TestAMembersItemsCostNothingForRefusedTrades`, which is expected to fail.

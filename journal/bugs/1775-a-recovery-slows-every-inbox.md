# 1775. A recovery stops statements while it lasts, and slows every inbox afterwards

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** About 11,600 trades of two members were written off, and were recovered. A third member's empty inbox then took 50 ms of the office's CPU from its old cursor, and 12 ms from a later one, where it had taken 3. In one run with 34,922 trades, every statement failed with "ask again" for 27 s.

**Cause.** `view.gap` loads the whole table `returns`, and every member's returned trades, to pick out the caller's. `postReturned` commits one trade at a time, and each commit spoils any answer under way.

**Fix.** None yet, and none was tried. Returns should be listed by member, and posted in batches. The test shows only the inbox's cost.

**Test.** `TestAMembersInboxCostsNothingForOthersRecoveredTrades`, which is expected to fail.

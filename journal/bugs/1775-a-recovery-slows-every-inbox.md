# 1775. A recovery stops statements while it lasts, and slows every inbox afterwards

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** About 11,600 trades of two members were written off, and were recovered. A third member's empty inbox then took 50 ms of the office's CPU from its old cursor, and 12 ms from a later one, where it had taken 3. In one run with 34,922 trades, every statement failed with "ask again" for 27 s.

**Cause.** `view.gap` loads the whole table `returns`, and every member's returned trades, to pick out the caller's. `postReturned` commits one trade at a time, and each commit spoils any answer under way.

**Fix.** The office sorts `returns` by member in memory, once, and adds each later recovery's rows. Up to 2,048 trades are posted in one commit.
With 11,770 trades, the empty inbox took 3 ms from the old cursor and 2 ms from the later one, and no statement failed.

**Cost.** About 100 bytes of memory for each recovered trade. A statement that is under way during one of those commits is still told to ask again.

**Test.** `TestAMembersInboxCostsNothingForOthersRecoveredTrades`, `TestEachCallCostsTheSameBesideTenTimesAsManyTradesOfOthers` and `TestRecoveredTradesArePostedTogetherAndGiveTheTablesOfAnOfficeThatLackedNone`.

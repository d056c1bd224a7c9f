# 1971. An upgraded office never learns a coverage

**Status: fixed.**

**Found by.** Two independent testers, both models, on real processes.

**How it showed.** Two offices are upgraded in turn, and in between some readings that lower nothing are applied. After a late deal the first office refuses the month, and the second closes it with 10,000 Wh on a meter of 5,000.
Applying the readings again saves nothing, since the first office knows them.

**Cause.** The fix of [1582](1582-a-run-that-lowers-nothing-leaves-no-trace.md) gave a new meaning to a trade and kept the tables' version. A release up to 0.4.1 stores that trade with no row of `changes`, and nothing went back for it.

**Fix.** Every trade of the kind `other` from `settlement` to itself now has a row of `changes`, so one with none was read by an earlier release. At each start the office finds those by a partial index, doubts them, and posts them from the ledger as it does a recovered trade.
Meanwhile it lists no stale shares, so no new closing is named. What is owed is in no doubt. If the trade has been written off, the row stays, and the office asks again at its next start. Until it returns, its readings are unknown there, as at a new office.

A new version of the tables would have done this once, but would bar the way back to 0.4.1. A mark of how far this release has read would need a write in each commit. The database keeps the index up under any release.

The first form of the fix went wrong twice, as a tester showed within minutes. It called a written-off trade lacked, so an office that had every trade could no longer repeat a closed month.
It also stored the doubts, for which 0.4.1 refused every statement while an archive was away.

**Cost.** The first start reads `trades` once to build the index. An office that finds such a trade takes one commit for each, makes its totals anew, and needs an archive if the trade is old.

**Test.** `TestACoverageThatAnEarlierReleasePassedOverIsReadAgain`, on both databases, and `TestAnUpgradeKeepsATradeOfSettlementToItselfThatIsWrittenOffSince`.

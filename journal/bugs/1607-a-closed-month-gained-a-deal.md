# 1607. A closed month gained a deal when a written-off trade returned

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** June was closed without a lost acceptance. The buyer accepted the offer again, the totals were rolled up, and the first acceptance was recovered. June's closing then printed the deal's 20,000 Wh, which the corrections listed too.

**Cause.** The return moved the second acceptance from `deals` to `changes`. The table `days` still said that its run of positions had no change, so the way from the totals back to June's closing passed over it.

**Fix.** Every change to an earlier trade drops the totals in the same transaction, and they are made anew. A roll-up that began before such a change stores nothing. The totals of version 3 are dropped once if any trade has ever returned.

**Cost.** After a recovery, statements of all members scan their period until the totals are back.

**Test.** `TestAClosedMonthGainsNoDealWhenItsFirstAcceptanceReturns`.

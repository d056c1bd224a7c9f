# 1664. `inbox --follow --since` dropped the news that a void counts

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** The second half of a void was saved within the period, and the member was told nothing.

**Cause.** The filter went by the time of the trade that came again, which was the first half.

**Fix.** `--since` applies to no item that is amended or has returned.

**Test.** `TestSinceDropsNoLateNewsOfAnEarlierTrade`.

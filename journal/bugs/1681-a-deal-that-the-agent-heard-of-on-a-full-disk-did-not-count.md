# 1681. A deal that the agent heard of on a full disk did not count

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** Another copy of the key made a deal while the disk was full. Once there was room the agent signed past its limit.

**Cause.** A deal counted only after its file was written. The failed write also ended the watch, while the old census still passed for current.

**Fix.** Memory is the truth while the agent runs. A folder that lacks something loses its mark until it has caught up, and a census is current only while its watch runs. See [the entry on limits](../a-controllers-limits.md#the-count-is-computed).

**Cost.** An agent that restarts before its disk has room needs an office before it deals.

**Test.** `TestADealThatCannotBeWrittenCountsAllTheSame`.

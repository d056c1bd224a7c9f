# 198. After minutes of partition, a liar's long turn can delay saving for over 10 s

**Status: open.**

**Found by.** Ordering's simulator, with a partition ten times as long as that of [bug 49](49-slow-after-a-partition.md).

**How it showed.** One honest dealer of 64 was cut off for ten minutes, while 21 liars kept the rounds turning and withheld their votes. Once the network was whole, a batch waited 22 s, where P18 allows 10 s. The median over the next two minutes was 0.29 s.

**Cause.** Such a partition looks like a slow committee, so [every eighth turn grows](../../docs/spec/ordering.md#timeouts). It passes 10 s after about two minutes. If the partition ends in a liar's long turn, the liar can use up the rest of it. With no liars the rounds do not turn, and nothing grows.

**Fix.** None. A cap on the wait would halt a committee that is slower than the cap, which is worse. Long turns grow only with the square root of the time for this reason.

**Tests.** `TestOrderingResumesPromptlyAfterTenMinutesOfPartitionBesideLiars` is expected to fail.

**Cost.** None.

**Attempts to break it.** There is no fix to break.

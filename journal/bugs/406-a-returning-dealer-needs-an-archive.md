# 406. A dealer that was away cannot return while all the others' archives are down

**Status: fixed in part.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One dealer of four was away while the others dropped volumes, and returned while their archives were down. It stayed at `catching up`. When another stopped, no trade was saved until the archives were back.

**Cause.** Its next block is only in the archives. A snapshot would not help, since its trade IDs come from there too, and a dealer without those could vote to save a trade twice.

**Fix.** While the ledger shows a node to be overdue, the others keep what they drop on their own disks, and serve it when their archives fail. See [the design](../absent-nodes.md).

**Tests.** `TestADealerThatWasAwayReturnsWhileTheOthersArchivesAreDown`, `TestADealerThatWasAwaySavesTradesThoughEveryOtherArchiveFails`, `TestVolumesAreKeptUntilAnAbsentNodeHasHadTimeToFetchThem` and `TestKeptVolumesGiveWayAsTheDiskFills`. The tester's case now gets its receipt.

**Cost.** While any node is absent, each other writes its volumes once more, and uses up to 64 GiB or a quarter of its idle disk.

**What is left.** An absence that outlasts that room, which is about four hours at the peak by arithmetic; one that spans only renewals; and a wiped node. `TestADealerThatWasAwayForLongerThanVolumesAreKeptReturns` is expected to fail.

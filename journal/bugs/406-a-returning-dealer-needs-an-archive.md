# 406. A dealer that was away cannot return while all the others' archives are down

**Status: open.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One dealer of four was away while the others dropped volumes, and returned while their archives were down. It stayed at `catching up`. When another stopped, no trade was saved until the archives were back.

**Cause.** Its next block is only in the archives. A snapshot would not help, since its trade IDs come from there too, and a dealer without those could vote to save a trade twice.

**Fix.** None yet. Three ways were weighed, and none was built.

| Way | Why not |
|---|---|
| Drop nothing that a sitting dealer still needs | One liar could fill every disk, and a wiped dealer gains nothing |
| Keep each volume's table and last sections on the disk | 27 more bytes a trade, which doubles a node's growth |
| Serve the IDs from the index, vouched for by t dealers | The best. It needs a new message, a store that can skip ahead without giving up the columns that it has yet to archive, and a vote while volumes are owed |

**Tests.** `TestADealerThatWasAwayReturnsWhileTheOthersArchivesAreDown`, which is expected to fail.

# 1764. An outbox that has filled its disk never frees it

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** An outage filled a controller's disk with 1,800 orders, and one queued acceptance expired meanwhile. Once the backlog was saved, every new order still got `no_room`, also after a restart. The file had 4 MB and one live entry. Deleting that entry mended it. On a disk of 1 MB the deletion itself found no room.

**Cause.** `Tx.tidy` cuts the file back only if no record is live. Otherwise it needs room for a second file, and after one failure it waits for growth that a full disk forbids.

**Fix.** None yet, and none was tried. New records should be written over erased stretches, or the queue should keep a reserve for compaction.

**Test.** `TestAQueueThatFilledItsDiskTakesRecordsOnceMostAreErased`, which is expected to fail.

# 926. A second backup ended the abstention that the first had begun

**Status: fixed.**

**Found by.** An independent tester, a model, by reading. It came with the fix of [800](800-a-record-that-was-put-back-still-abstained.md), and was in no release.

**How it showed.** A dealer was rebuilt from a backup of one folder, and abstained. A stale backup of the other folder then ended the abstention, if it was of the data and no older than the watermark, or if it was of the watermark at all.

**Cause.** A file that returned had only to be as late as the watermark. The file kept no trace of a lost watermark.

**Fix.** Whichever copy was not lost keeps the abstention, marked as provisional. It ends only if the other returns with the same height, round and lock. Any other copy makes it final in both.

**Cost.** A crash between the two writes, followed by a start without the data's volume, now costs two blocks of abstention whichever write had landed. Before, it did so for one of the two.

**What is left.** Two backups with the same record cannot be told from the true files, which is [bug 97](97-whole-machine-rollback.md).

**Test.** `TestBackupsOfTwoMomentsEndNoAbstention`.

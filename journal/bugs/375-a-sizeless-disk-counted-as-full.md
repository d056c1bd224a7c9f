# 375. A file system that reports no size counted as full

**Status: fixed.**

**Found by.** An independent tester, a model, by reading.

**How it shows.** A node on such a one stayed read-only for good.

**Cause.** `checkFree` found 0 free bytes to be no more than a reserve of 0.

**Fix.** A size of 0 is taken for unknown. A write that fails still shows a full disk.

**Cost.** None.

**Tests.** `TestAFileSystemWithNoSizeIsNotFull`.

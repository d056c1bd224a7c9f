# 427. A request got 202 with nothing on disk

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The sync in a `DELETE` failed. A repeat of the trade got 202, and was gone after a restart.

**Cause.** The entry stayed in memory without its file, and a repeat wrote nothing.

**Fix.** After a failed withdrawal a repeat writes the file again.

**Cost.** None.

**Tests.** `TestARepeatAfterAFailedWithdrawalIsOnDisk`.

# 190. A file system's limits were misreported

**Status: fixed.**

**Found by.** A model's review of 8315baf, through its commands.

**How it showed.** With `link` failing as on FAT, `submit --ref` said "operation not permitted". With `flock` failing as on NFS with no lock service, `settle --out` blamed another run. Both errors were injected. By the code, a node would have blamed another process too, and `dev up` would have tried for ever.

**Cause.** A new file got its name only by a hard link, and every failure of a lock was taken for contention.

**Fix.** On Linux a new file gets its name by an exclusive rename where there are no hard links. Elsewhere the error names that cause. `disk.ErrLocked` and `disk.ErrNoLocks` tell the two failures of a lock apart. [The choices](../files.md) are in the journal.

**Tests.** `TestAFileIsCreatedOnceWithNoHardLinks` and `TestOnlyAHeldLockIsBlamedOnAnother`. No real FAT or NFS was mounted.

**Cost.** None where links and locks work.

**Attempts to break it.** An independent tester switched the fix off, and a test failed. The script that showed the fault passes on real processes.

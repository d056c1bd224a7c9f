# 1532. Folders in memory passed for disks

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Four dealers with their data on tmpfs gave receipts, and no log said a word. After a restart of the machine, settlement gave no trade. The same held for archives there.

**Cause.** The check of the file system asked only whether it overwrites in place, and that of an archive only for its label.

**Fix.** A node refuses to start if `dir` or `key` is on tmpfs or ramfs, and drops nothing into an archive there, unless `allow_folders_in_memory` is set. A cluster for trials gets the setting only at its founding. See [places-that-keep-history](../places-that-keep-history.md).

**Cost.** A cluster that an earlier release founded in memory needs the setting. So does a test that mounts tmpfs as a small disk.

**What is left.** Memory beneath an overlay or a block device is not seen.

**Tests.** `TestANodeRefusesAFolderInMemory`, `TestAFolderInMemoryKeepsNothingUnlessItIsAllowed`, `TestOnlyAClusterThatIsFoundedInMemoryIsAllowedThere`.

# 1551. Memory beneath a folder passed for a disk

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With tmpfs on `history` within each data folder, or on the ledger's folder within each archive, nodes gave receipts and dropped volumes. After a restart of the machine, settlement gave about 20 of 84 trades.

**Cause.** [1532](1532-folders-in-memory-passed-for-disks.md) judged only the folder that a setting names. The check of erasure did the same.

**Fix.** At the start a node judges every folder and link within `dir`, and the files beside its key. For erasure it judges `keyshares` and those files, since history may lie on any disk.
An archive's folder judges each copy that it lists, and is unsafe for as long as the last that it found in memory is there.

**Cost.** A listing of the data folder at each start, and two system calls for each copy that is listed. Neither is on a deal's path.

**What is left.** A mount within `dir` that is made while the node runs is seen at its next start.

**Tests.** `TestAFileSystemBeneathANodesFoldersIsJudgedToo`, `TestAFolderDoesNotLastWhileAListedCopyIsInMemory`.

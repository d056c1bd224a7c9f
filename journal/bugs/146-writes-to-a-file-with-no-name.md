# 146. A node went on writing to a log file that had been removed

**Status: fixed.**

**Found by.** An independent tester of operations, on real processes at 9bdd797.

**How it showed.** The file that a running node was appending its history to was removed. A reader made the node notice. It fetched everything again, said `ready` with no damage, and acknowledged new batches, but had none of its 407 manifests and columns on its disk. With four dealers and one such node in each of three rounds, settlement gave 0 of 1,058 trades after a restart, and 0 of 625 in a second run.

**Cause.** A log appends through a descriptor, and reads by name. Writes and syncs of a file with no name succeed. Tests then showed the same for a file that is replaced by a copy, for a folder that is removed, moved or replaced, and in the logs of pending batches and key shares, the index's manifest and the watermark. A file that was emptied got its length back with the next write, which hid the cut.

**Fix.** After each sync a log checks that its path still names the open file, and before each write that the file has its length. Otherwise it fails, and the node stops. An idle node checks the history and the pending batches once a second. The next start meets an ordinary loss, as in [bug 130](130-a-lost-end-of-the-log-lost-columns.md). The index checks its manifest and folder at each sync. Each retry of the suspects also looks for finished files that are gone.

The watermark is instead written again from memory, before the change returns. The signing record, the lock's spares and the ordering log are not checked. The first two have copies in or beside the watermark, a start takes the later record, and those make up for a lost ordering log. That rests on the tests of a rollback, and was not played with a running node.

**Tests.** Without the fix, all 24 cases of `TestNothingIsReportedDurableInAFileThatLostItsName` printed `the file's loss was reported as: <nil>`. So did `TestAStoreWhoseFolderIsReplacedBeforeItsFirstRecordStops` and `TestAnIndexWhoseManifestLostItsNameReportsNoFlush`. `TestAFinishedFileThatIsRemovedInUseIsNoticedWithNoReader` printed `the store claims a column that it has lost`, and `TestNoChangeGoesToAWatermarkThatLostItsName` printed `a start would find a signature at height 0`.

The tester's case was played again, changed only to restart a node that stops. Each node stopped, named the file, and after its start had every record again. Settlement gave all 1,006 trades. It also gave all when the file was replaced by an older copy, and when the whole data folder was moved. That was one run of each.

**Cost.** One more system call for each record, three for each sync, and a listing of the history's files with each retry. None of this was timed. A node that loses its open file is away until it is started again. On a system with no inodes, such as Windows, a file that is replaced is not noticed.

**Attempts to break it.** An independent tester tried it at 380509e, on real processes with four dealers. Under load it removed, emptied or put back an older copy of a running node's file or folder 137 times, and then killed and started that node. Every receipt stood. In 15 more trials the signing record was replaced by an older copy, and the watermark was removed, replaced or emptied. The dealer then had to sign and was killed, and each time the watermark on disk showed the new signature. An attempt to provoke a double vote showed nothing, since its control gave none either.

No node stopped without cause in five minutes of load with 31 handovers, 23 restarts, archives, hard links, symbolic links and bind mounts. A shortage of descriptors was not tried. The new tests of the store passed over 130 times each. The tester found two things:

- **A false alarm on overlayfs**, if its layers are on different file systems and `xino` is off. A folder there gets a new inode number when the kernel drops it from its cache, which a remount forced. A node with no segment open then stopped, 12 times of 12, and never before this fix. A log now holds its folder open, for one more descriptor, and no node stopped in the tester's script. Without that, `TestAFolderThatLeavesTheKernelsCacheIsNotTakenForReplaced` printed "nothing was moved". The spares of earlier runs would each have kept a descriptor, so their logs are closed once read (`TestTheSparesOfEarlierRunsKeepNoFolderOpen`).
- **A finished file that is cut short** under a running node was not noticed, which is [bug 157](157-a-finished-file-cut-in-use.md). With one such node in each of three rounds, settlement gave 104 of 199 trades, and 86 of 176. A file that was removed instead was fetched again within 16 s.

A second independent tester tried the open folder on real processes at 3c6b334, and found nothing. No node stopped in three remounts of each of four kinds of overlay. Over 39 handovers and 20 restarts under load, the two nodes that never restarted showed no growth in descriptors, and at the end no node held a deleted folder open. The record of that run's 2,555 trades passed the checker.

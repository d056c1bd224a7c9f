# 57. One failed read ended a node that was catching up

**Status: fixed.**

**Found by.** An independent review of races and hangs, at 1724c7b.

**How it showed.** A review had one read of a manifest fail while its block was being added, and the process exited. Real processes with small segments exited in this way six times when bytes of their logs were changed. No data was lost.

**Cause.** A fetched block's manifests are read when it is queued, and again by `Store.Append`. `extend` took every error of that second read for a failed write, and stopped the node.

**Fix.** `extend` syncs and publishes the blocks before the one whose manifest cannot be read. Its caller, `add`, fetches that manifest outside the lock and tries again. Blocks that the engine commits go through `add` too.

**Tests.** `TestOneFailedReadDoesNotStopANodeThatCatchesUp` printed `one failed read ended the node: adding block 10: block 7 needs the manifest of batch …` without the fix. It covers fetched blocks; no test fails a read under a block that the engine commits.

**The case on real processes.** An independent checker ran 4 dealers and 4 standbys with segments of 64 KiB, under 50 trades a second. Twelve times a standby was wiped and restarted, and up to 20 random bytes of its log were changed while it caught up. At 1724c7b the node exited 10 times of 12, each time with `adding block …: block … needs the manifest of batch …`. At f4a6b57 it exited 0 times of 24, in two runs, and all 4,862 trades of each run were saved. The lab's check of those two records found no violation, but exited with 1: no meter had run, which the second run was made to find out. In that run one restart got no changed byte, and saving paused for 12 s while a cluster of 128 nodes was starting on the same cores.

**Cost.** None while reads succeed.

**Attempts to break it.** An independent review read `add` and `Store.Append`, and found that the failed read comes before anything is written, so that a second attempt is safe. It ran the test eight times under the race detector. No new attack was run.

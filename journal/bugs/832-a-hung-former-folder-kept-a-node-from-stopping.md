# 832. A former data folder that hung kept a node from stopping

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with d4cfc1f8 as the control. It came with the fix of [802](802-a-mistyped-dir-kept-a-share.md), and was in no release.

**How it showed.** An operator left a hung disk by the runbook. At the next handover the node went to erase its old share there, and from then on ignored SIGTERM.

**Cause.** The node's stop waited for the loop that erases, and that loop did one folder after another.

**Fix.** Each folder has a goroutine of its own, for which nothing waits over 2 s. That was not enough, because the kernel does not end a process with a thread that is stuck in a write,
so after SIGKILL the node still held its lock and its ports. The erasure now runs in a child process, and so does that beside a former key file. If no child can start, the node erases by itself.
On real processes, beside a frozen ext4, the node then died on SIGKILL and started again, and the old share went once the disk thawed.

**What is left.** The child stays until the disk answers, and each start of the node adds one. systemd waits for it before it restarts the unit, until its timeout. So the runbook still advises detaching the disk.

**Tests.** `TestAFormerFolderThatHangsHoldsUpNothing`, `TestAChildProcessErasesWhereTheNodeWasBefore`.

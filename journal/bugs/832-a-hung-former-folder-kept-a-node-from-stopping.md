# 832. A former data folder that hung kept a node from stopping

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with d4cfc1f8 as the control. It came with the fix of [802](802-a-mistyped-dir-kept-a-share.md), and was in no release.

**How it showed.** An operator left a hung disk by the runbook. At the next handover the node went to erase its old share there, and from then on ignored SIGTERM.

**Cause.** The node's stop waited for the loop that erases, and that loop did one folder after another.

**Fix.** Each folder has a goroutine of its own, for which nothing waits over 2 s.

**What is left.** The kernel does not end a process with a thread that is stuck in a write to a frozen file system. The runbook says to detach such a disk first.

**Test.** `TestAFormerFolderThatHangsHoldsUpNothing`.

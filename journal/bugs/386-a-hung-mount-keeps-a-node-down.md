# 386. A node whose archive's mount hung never started, and logged nothing

**Status: fixed.**

**Found by.** Two independent testers, both models, on real processes.

**How it showed.** Two dealers of four restarted beside a silent FUSE mount. Neither wrote a line in 45 s, and saving stopped.

**Cause.** Loading the config followed the archive's links, to see that it is not inside the data folder. That call has no deadline, and came before the log and the monitor.

**Fix.** `LoadNode` compares the paths as written, so `operator reset` and the other commands that read the file touch no archive. The node follows the links once its log and monitor are up, and gives each folder a second. It names one that does not answer, and goes on.

**Tests.** `TestAnArchiveThatHangsDoesNotHoldUpTheStart`, `TestAnArchiveInsideTheDataFolderIsRefused`.

**Cost.** Such a start takes a second longer.

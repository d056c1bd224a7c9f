# 184. A dealer whose log was not read kept its old vault share

**Status: fixed.**

**Found by.** A model's review of 8315baf, through its commands.

**How it showed.** With its standard error on a full pipe, a dealer still held `secrets-1` 15 s after a handover. It cast no votes and outlived SIGTERM, yet passed both health checks. One collector can serve many dealers, so this threatened privacy.

**Cause.** Each line was written by the goroutine that logged it, under the handler's lock. Gateways shared the code. Two more paths had the same dependence: a closed pipe killed the process with SIGPIPE, and a process that had failed hung on printing its last error.

**Fix.** Lines go through a bounded queue, which drops and counts what does not fit. Go's default logger goes there too. SIGPIPE is ignored, and a failed process exits whether or not its error could be printed. [The choices](../files.md) are in the journal.

**Tests.** `TestDealersWhoseLogsAreNotReadEraseTheirSecretsAndStop` hands over with one of four dealers on a full pipe and one on a closed pipe. `TestADaemonThatFailsExitsThoughItsLogIsNotRead` and `TestAStalledLogCostsLinesAndNoTime` cover the exit and the bounds.

**Cost.** A kill or a panic loses the lines still queued. The runtime prints a panic itself, and can block there.

**Attempts to break it.** An independent tester switched the fix off, and a test failed. The script that showed the fault passes on real processes.

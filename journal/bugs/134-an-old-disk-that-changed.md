# 134. The lab's old disk could change after it was taken

**Status: fixed.**

**Found by.** A run of `make test` at 555d518, on a machine that other work kept full.

**How it showed.** `TestWorkloads/blackout` failed with `faults[3], old_disk, did not take effect: n76: EOF`. It had saved every trade.

**Cause.** The lab kept every large file of a snapshot as a hard link and a length, on the belief that nodes only append to those. The ordering log is cut short in place at each height, and can be large after a long one. The failure did not name its file, so that is the only cause that reading found, and is not proven for that run.

**Fix.** Only segments and the index's tables are linked, and all other files are copied. No limit, timing, workload or seed changed.

**Tests.** Without the fix, `TestAnOldDiskIsAsItWasWhateverTheNodeWritesLater` printed `EOF`.

**Cost.** The lab stops a node for as long as it takes to copy its ordering log.

**Attempts to break it.** An independent tester found the change as strict as before, by reading. A node cuts short only its ordering log, and writes no byte of a segment or a table twice, so nothing that is still linked can change within its kept length. The new test passed 50 times.

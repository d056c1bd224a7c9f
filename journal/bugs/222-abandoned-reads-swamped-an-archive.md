# 222. Reads that were given up swamped a slow archive

**Status: fixed.**

**Found by.** A model that had not written the code, with the workload `blackout` and a real S3 server ([all attacks](../check-of-archives.md)). No release had the fault.

**How it showed.** After the run the lab reads 200 trades at once. On a crowded machine 124 of those failed, after 30 s each. No trade was lost. On the same data, 200 reads at once cost the server 30 s of CPU, and 8 were not served in time.

**Cause.** A dealer kept a file open only after a whole read of it, and forgot it after any failure. A gateway gives up on a dealer once others have answered, and asks more dealers when all are slow. So the slower the archive, the more reads began again with a listing and the file's table.

**Fix.** A read that is given up leaves the file open. The same 200 reads then cost 16 s of CPU, and none failed. That is one run of each, from a restart, at a load average of about 400 on 32 cores.

**Tests.** `TestReadsThatAreGivenUpDoNotUndoEachOthersWork`.

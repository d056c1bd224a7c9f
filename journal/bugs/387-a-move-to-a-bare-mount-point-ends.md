# 387. A move to an unmounted disk looked complete

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Both gauges reached 0 with nothing on the new disk, so the guide said to remove the old archive.

**Cause.** Only a drop asked for the folder's label.

**Fix.** The survey asks before and after each step. Nothing in a folder without it counts for the gauges or the mark, and a node that has no other proof is not ready. A label that comes or goes starts a new survey. See [the proof of archives](../proof-of-archives.md).

**Tests.** `TestAMoveToABareMountPointDoesNotEnd`.

**Cost.** A missing label now raises `SealedArchiveFailing`.

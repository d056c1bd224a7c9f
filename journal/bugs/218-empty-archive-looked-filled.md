# 218. A new archive looked filled while it was empty

**Status: fixed.**

**Found by.** A model that had not written the code, by reading it ([all attacks](../check-of-archives.md)). No release had the fault.

**How it showed.** The guide said to remove the old archive after an hour, once `sealed_archive_lost_volumes` was 0. That was 0 for a new archive that had never answered, as with a wrong key. It was also 0 after a restart, until a sample met a missing file. An operator who followed the guide lost its seats' old columns, and depended on the other seats for a refill.

**Cause.** The gauge counts files that are known to be missing. Nothing counted those that were yet to be looked for.

**Fix.** A node with two archives lists every dropped volume in both after each start. `sealed_archive_unlisted_volumes` counts what is left of that, and the guide waits for both gauges.

**Tests.** `TestANewArchiveCountsAsFilledOnlyOnceItIs`.

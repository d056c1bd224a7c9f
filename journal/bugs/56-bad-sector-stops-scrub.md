# 56. A real bad sector stopped the scrub for good

**Status: fixed.**

**Found by.** An independent review of storage, at 1724c7b.

**How it showed.** A review read in the source of Linux that a read with `O_DIRECT` reports a bad sector as `ENODATA`, and not as `EIO`. With that error injected, the scrub retried one height every 10 s for ever, mended nothing, and checked nothing after it.

**Cause.** `segment.Unreadable` knows the errors of buffered reads. The scrub took any other for a passing lack of resources, and began the same height again.

**Fix.** `disk.DirectReader` reports every failed read of an open file as `EIO`, with the system's own error beside it. A wrong guess costs little: the record is then read in the usual way, and written again if that works.

**Tests.** `TestTheScrubGoesOnPastABadSector` injects `EIO`, `ENODATA` and `EILSEQ`. Without the fix the last two printed `after a day and 8641 attempts, the scrub has marked the blocks []`. No failing disk was at hand.

**Cost.** None.

**Attempts to break it.** An independent review read the fix and found no hole. The test failed with the fix taken out. No new attack was run.

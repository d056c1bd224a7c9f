# 301. Recovery began after the trades that were missing

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `member recover` found nothing after a snapshot of hard links was restored, or after one receipt in a restored disk image.

**Cause.** It began at the latest receipt's position, which proves nothing of earlier ones. Hard links share the stamp.

**Fix.** The stamp has a second position, which only searches move. The file that names the first is always held against it.

**Cost.** `recover` may search much further back.

**Tests.** `TestAReceiptHidesNoGapFromRecover`, `TestASnapshotOfHardLinksDoublesNothing`.

# 533. Spare columns were of no use after two renewals

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading.

**How it showed.** In simulation, two dealers of seven were away for 24 trades and two renewals. One returned beside a single acknowledger, and never got its columns.

**Cause.** Spares last by rounds, and volumes by epochs. Serving a spare needs its manifest, which was sought only on the disk.

**Fix.** It is read from the archive too.

**Tests.** `TestASpareIsServedAfterItsManifestWasDropped`. Its first form passed without the fix, since a manifest leaves the disk only with its whole file.

**Cost.** None.

# 540. A pass of the scrub counted although it had not read the archive

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The mount failed for a second at a start. The pass ended in 0.6 s, and a flipped bit stayed for another week.

**Cause.** The archive's errors were left to its alert, which needs 15 minutes.

**Fix.** Such a pass still checks the disk, but does not count, and is repeated after a sixteenth of the period.

**Tests.** `TestAPassThatMissedTheArchiveDoesNotCountAndIsRepeated`, and the end of `TestAWipedNodeOffersKeysWhileTheArchiveThatItHasReadIsDown`.

**Cost.** While an archive is down the disk is scrubbed every ten hours. The file `scrub` has version 3, so after going back a pass begins at once.

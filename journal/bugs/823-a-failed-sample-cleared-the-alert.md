# 823. A sample that failed cleared `SealedVolumeAtRisk`

**Status: fixed.**

**Found by.** An independent reviewer, a model, in the archiver's rig.

**How it showed.** One sample found too few seats. The next could not be taken, and the gauge went to the full number of seats.

**Cause.** Each round began from the best count and forgot its worst volume. The alert also ended with the seat of the node that had raised it.

**Fix.** Only a new count of the same batch, or its write-off, replaces the old one. A standby goes on asking about a batch that is at risk, and the log gives its position.

**Tests.** `TestOnlyANewCountEndsTheAlarmOfAVolumeAtRisk`. The case in `alerts_test.yml` that wanted no alert from a standby now wants one, since its count is no longer stale.

**What is left.** Nothing. A restart forgot the count until [1538](1538-a-restart-cleared-the-alarm-of-a-volume-at-risk.md).

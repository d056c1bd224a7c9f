# 1538. A restart cleared `SealedVolumeAtRisk`

**Status: fixed.**

**Found by.** An engineer, a model, who noted it as left over from an earlier fix.

**How it showed.** In the archiver's rig, a sample found two seats of four. After a restart the gauge said four, until chance should pick that volume again.

**Cause.** The worst sample was kept only in memory.

**Fix.** One that is at risk is kept in the data folder's file `at-risk`. A start begins from it, and asks about the same trade again.

**Cost.** One small synced write whenever that sample changes. A wiped node forgets it.

**Tests.** `TestARestartKeepsTheAlarmOfAVolumeAtRisk`.

# 1547. A hung roster volume stopped a gateway's housekeeping

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Writes to one gateway's roster volume hung, and the members changed. A stranger's calls then never ended, and `sealed_gateway_ready` stayed 1 with two of four dealers dead.

**Cause.** The roster was written under the lock of its reloading, which the housekeeping takes each second, and so does every call with an unknown key.

**Fix.** Writes have a lock of their own.

**Cost.** None. A volume on which reads hang too still holds up the housekeeping.

**Tests.** `TestAStuckWriteOfTheRosterHoldsUpNoReload`.

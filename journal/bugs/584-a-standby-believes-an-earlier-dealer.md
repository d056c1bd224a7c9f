# 584. A standby that is cut off with a dealer of e4252846 stays ready

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Amid an upgrade, a pool was cut off. After 45 s its standby still had `/readyz` 200.

**Cause.** The fix of [575](575-a-cut-off-standby-was-ready.md) believes a dealer that says it is stocked, and that build says so even when it is cut off.

**Attempts.** Two cures failed on paper. To need a threshold of such dealers would have 536 standbys dial them all throughout an upgrade, which takes standbys first. To distrust only the pool's own would mend the tester's case, and no other partition. The bug ends with the upgrade.

**How it ended.** A live cluster now rolls only from d4cfc1f8, so every dealer that is cut off says that it is not stocked. No code changed.

**Tests.** `TestADealerThatIsCutOffIsNotStocked`. The test that played a dealer of e4252846 is gone.

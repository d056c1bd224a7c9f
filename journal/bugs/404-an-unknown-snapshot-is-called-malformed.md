# 404. A folder of an unreleased build was refused without a reason

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** On a ledger that a7e7f960 had founded, every node exited with `malformed message`.

**Cause.** The state's encoding changed between builds that both called it version 2.

**Fix.** The refusal says that the snapshot is undamaged, and to use the build that wrote it. Such a folder still does not open. Those of 8315baf and e4252846 do, and are kept for tests.

**Tests.** `TestASnapshotOfAnUnknownBuildIsRefusedWithTheReason`.

**Cost.** None.

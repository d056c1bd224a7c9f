# 1772. A dealer that takes no trades says that it is ready

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** The disks of four dealers fell below their reserve, and kept over half of it. A trade failed, and `sealed status` said `disk nearly full` of each, while `/readyz` answered 200.

**Cause.** `checkReady` never looks at `Full`. By reading, it also ignores `LockedOut` and `Dealing`.

**Fix.** None yet, and none was tried. Readiness should be decided once, in package `permit`.

**Test.** `TestADealerWhoseDiskIsNearlyFullIsNotReady`, which is expected to fail.

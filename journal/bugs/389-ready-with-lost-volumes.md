# 389. A dealer that knew its old columns to be lost said that it was ready

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With an empty, read-only archive and every volume counted as lost, `/readyz` gave 200 and `sealed status` said `dealer, ready`.

**Cause.** The node never asked its archiver.

**Fix.** `Archiver.Whole` answers for readiness, and `Archiver.Fit` for offers of keys. See [the proof of archives](../proof-of-archives.md).

**Tests.** `TestANodeWhoseArchiveIsEmptiedIsNeitherWholeNorFit`, `TestAnArchiveThatFailsProvesNothingAndHoldsUpNoOffer`, `TestALossThatNobodyCanMakeGoodHoldsUpNoOffer`, `TestAnArchiveThatLiesHoldsUpNoOffer`.

**Cost.** A node is not ready while its archive is down, though it votes. It opens one volume's files every 10 s.

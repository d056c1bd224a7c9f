# 441. A liar held a reader by naming one committee at a time

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A member was 96 rounds behind. One gateway of three answered each read with `stale_epoch` and the true next committee, and the read timed out having asked no other.

**Cause.** Each such answer let the attempt repeat at once, which restarted the time to a hedge.

**Fix.** In both SDKs only one repeat at a gateway is free, since an honest one names the latest committee. A second is a failure like any other. The slowest of fifteen reads then took 2.1 s.

**Tests.** `TestALiarThatNamesOneCommitteeAtATimeHoldsNoCall`, and its twin in `pace.test.ts`.

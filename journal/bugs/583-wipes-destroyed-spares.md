# 583. Wipes by the runbook destroyed the spares that an absent dealer needed

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One dealer of seven was away, and two others were wiped in turn. With only those three in reach, none of 12 trades could be read. Nothing was lost.

**Cause.** A wiped dealer fetched only its own columns, and then said that it was stocked.

**Fix.** If it has no link to some dealers, it first fetches spares again, for the batches since each of those last signed a block. It uses a delivery's search, so no message is new. It stops at the cap, at archived blocks, and where spares would have ended anyway. A failure ends the attempt and raises `SealedSparesLost`, since a lost batch must hold up nothing.

**Cost.** It fetches f columns for each such batch, four batches at a time, and is stocked that much later. Its vote does not wait. This was not measured at the peak. A restart in that time gave the rest up, until [1540](1540-a-restart-forgot-the-debt-of-spares.md).

**Tests.** `TestWipedDealersAnswerForOneThatWasAway`.

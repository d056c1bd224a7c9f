# 1567. Deals that lacked readings were not named

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A correction for one quarter of a deal that had been lowered for another was ignored with exit 0. A seller with no row was not even counted.

**Cause.** A deal with some readings failed only if their shortfall exceeded the earlier one, and the listing dropped sellers who were not in the file.

**Fix.** Every deal in the file's span that lacks a reading is named with its seller. One with some readings fails if those are short, or if it was lowered before, since the ledger does not say for which part.

**Cost.** The command holds all of the span's deals in memory, and a correction must repeat all readings of the deals that it touches.

**Test.** `TestWhatTheReadingsCannotSettleIsNamed` and `cmd/sealed/testdata/readings.txt`.

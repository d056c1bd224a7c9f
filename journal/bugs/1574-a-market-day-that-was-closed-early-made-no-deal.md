# 1574. A market day that was closed early made no deal

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Monday was closed on a Friday, and each acceptance got `too_early`.

**Cause.** A house dates its key two days before the quarter, and the market took any day.

**Fix.** The market refuses to take a bid for a day, or to close it, until the day before.

**Cost.** A Monday cannot be traded on a Friday.

**Test.** `TestADayIsNotClosedBeforeItsKeysAreDue`.

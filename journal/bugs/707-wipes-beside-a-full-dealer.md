# 707. Wipes destroyed the spares that a dealer with a full disk needed

**Status: fixed.**

**Found by.** An independent tester of the fix of [bug 583](583-wipes-destroyed-spares.md), a model, on real processes.

**How it showed.** One dealer of seven had a full disk, and two others were wiped in turn. With only those three in reach, 14 of 16 trades could not be read. Nothing was lost.

**Cause.** A wiped dealer fetched spares only for dealers to which it had no link, and a read-only one keeps its links.

**Fix.** It also asks each for its status, and takes one for absent that is full, or neither votes nor deals. The first fix asked only about room, and the tester then showed the same beside a disk that hangs. One that has not answered in 2 s counts as present, so that slowness causes no fetch. A dealer that lags and does not say so is still part of [89](89-dealers-that-were-away.md).

**Cost.** One request to each dealer after a wipe, and up to 2 s more before it is stocked.

**Tests.** `TestWipedDealersAnswerForOneWhoseDiskIsFull` and `TestWipedDealersAnswerForOneThatCannotCatchUp` failed before the fix.

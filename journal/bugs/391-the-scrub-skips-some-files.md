# 391. The scrub never read some files of an operator with seven nodes in a pool

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With a bit flipped in each of 56 files, 4 to 6 were found by nobody in three weeks.

**Cause.** Siblings shared the files out by the day, and scrub on different days. So their shares left holes, and with 7 or 14 the holes stayed in place.

**Fix.** Every node reads its own seat's file in each pass. A shared file is always read by the first in its rank, and by two more that turn with the scrub's period. The others open it.

**Tests.** `TestSiblingsThatScrubOnDifferentDaysReadEveryFile`.

**Cost.** A shared file is read by up to three siblings, and not two. A seat's file is read by all of the operator's nodes in that pool.

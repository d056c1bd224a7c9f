# 103. More than 10 wrong clocks beside 21 silent dealers stall saving

**Status: open.**

**How it showed.** A review of the fix of [bug 50](50-one-slow-clock.md) went past the number of wrong clocks that it allows for. In the simulator at 7 seats, with two dead, two slow clocks held a batch for 65 s and two fast ones for 44 s. With 4 seats, one slow clock beside one dead dealer held it for 27 s. Nothing is lost, but the runbook says that trades are saved as ever. A clock counts as wrong when it is over 10 s out.

**Cause.** Too few dealers accept a date to overrule the rest, so only the proposers with the slower clocks make blocks. Once more than half of the turns miss, the timeouts grow to their limit, and each missed turn takes 14 s or more. At 64 seats that takes 11 slow clocks or 12 fast ones.

**Fix.** None was built beyond that of bug 50, which says why a lower threshold and earlier dates were both dropped. That fix made the case of fast clocks worse, from 16 s to 44 s, because a refusal of a date now waits for a majority. A dealer whose clock has never been overruled could refuse at once, which should win that back, but would not end the stall. Mending the clocks does, and the timeouts then fall as slowly as in [bug 49](49-slow-after-a-partition.md).

**Tests.** `TestManySlowClocksStallNothing` and `TestManyFastClocksStallNothing` are expected to fail, with `beside wrong clocks a batch waited 1m5.477s, at level 6` and `43.726s`. Their controls are `TestSlowClocksStopNoBlock` and `TestAFewFastClocksStallNothing`.

**Cost.** None.

**Attempts to break it.** There is no fix to break.

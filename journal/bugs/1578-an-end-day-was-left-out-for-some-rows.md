# 1578. An end day was left out for some rows

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With `--end-day included`, a member that had joined on the 10th was billed for 20,000 Wh of 10,000, since its reading left out the 30th.

**Cause.** An end counted as a day only in a row that began at midnight, and one with 00:00 only in a row for a whole month.

**Fix.** A day is a day whatever the row's start, unless the row is plainly the last part of the day before. If no end lacks its time, the option or one row for a whole month makes every end at 00:00 a day.

**Cost.** A longer reading that starts within a day and ends on a bare date may now need `--end-day`.

**Test.** `TestAnEndDayMeansTheSameInEveryRow` and `TestADayIsAsLongAsItsZoneMakesIt`.

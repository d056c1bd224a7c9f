# 1562. A day of readings had the wrong length

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With `--interval 24h`, the last hour of October's long day had no reading, and March's short day reached into the next. A reading from `2027-06-01` to `2027-06-30` left out the 30th. Each gave a wrong bill with exit 0.

**Cause.** An interval was added as a duration, and an end with no time of day was always the start of its day.

**Fix.** A reading of over an hour ends by the zone's clocks. An end that names a day means what the file's other rows, the interval or a whole month show, and otherwise `--end-day` is asked for. Ends such as `12:14:59` are moved on by their last second.

**Cost.** Daily readings with offsets and no `end` need `--zone` in the months in which clocks change.

**Test.** `TestADayIsAsLongAsItsZoneMakesIt`.

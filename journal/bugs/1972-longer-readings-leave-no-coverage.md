# 1972. Longer readings leave no coverage

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Hourly readings for 31 August in UTC are put right by one for the whole day, and neither file lowers anything. A late deal falls in that day, but in Berlin's September. August closes with 5,000 Wh, where the readings give 2,500.

**Cause.** A run asked only whether the office knew of readings for its span. But a month is held against the readings that overlap it, and the hourly ones ended with the month.

**Fix.** The office also gives the length of the known readings, and a run counts as known only if each of its readings lies within one of those. That also covers days of another zone.
A share that is no longer in force counts as no knowledge, since nothing renews the span that its reason names.

**Cost.** A corrected file may save one more coverage. A repeat still saves none.

**Test.** `TestARunThatLowersNothingLeavesATrace`, in its cases of shorter readings and of readings out of step.

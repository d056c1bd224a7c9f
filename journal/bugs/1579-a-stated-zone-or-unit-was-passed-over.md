# 1579. A stated zone or unit was passed over

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Nine files that stated another zone, unit, length or direction, as in a title `All times in UTC` or a total of `6 kWh`, billed 6 to 1,500 Wh of 6,000.

**Cause.** Titles and remarks were searched only for a few phrases about units. A total's unit was ignored, a direction had to be one known word, and a length in an unknown form passed.

**Fix.** Titles and remarks are held against the readings for all four. A total is read in its own unit, a direction is known by a word within it, and a column of lengths fails on a figure that cannot be read.

**Cost.** Such a file needs `--confirm columns` if the statement is about something else. The words that are known are English and German, so no list can find every statement.

**Test.** `TestASlipGivesTheTruthOrARefusal`, with two more slips.

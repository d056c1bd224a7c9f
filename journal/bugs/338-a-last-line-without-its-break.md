# 338. `settle` deleted a whole last line

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** An editor saved the file without its last line break. The next period's run left positions 1, 2, 4, 5 and 6.

**Cause.** All after the last break was cut off, on the assumption that the run would write it again.

**Fix.** A line whose checksum holds gets its break back. A torn one that the run starts past is refused, and so is a file with only carriage returns.

**Test.** `TestALaterPeriodDeletesNoLineOfAnEarlierOne`.

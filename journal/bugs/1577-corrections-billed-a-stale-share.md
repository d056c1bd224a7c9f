# 1577. Corrections billed a stale share

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** After a closing a late deal came, took its share and was cancelled. Corrections then lowered the other deal by 2,500 Wh, with no failure or warning.

**Cause.** Only the months in which corrections added or ended a deal were checked, and corrections leave out a deal that came and went.

**Fix.** Corrections for one month or day always check it. Those for many months check each that they touch, by an adjustment too.

**Cost.** One more call for each such month. Corrections for many months still do not check a month in which they change nothing.

**Test.** `cmd/sealed/testdata/readings.txt`.

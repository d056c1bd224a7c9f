# 348. One member's year by the minute took 150 MB

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** Eight such calls took the office to 1.6 GB.

**Cause.** All 525,600 lines were made before one was sent.

**Fix.** They are made 4,096 at a time. The same calls now take it from 43 to 67 MB. There is still no bound on the calls of all members together, since slow readers could then keep the others out.

**Cost.** The member's trades are read once for each 4,096 intervals.

**Test.** `TestAMembersYearByTheMinuteIsNotHeldWhole`.

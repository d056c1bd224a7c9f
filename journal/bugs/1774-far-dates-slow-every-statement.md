# 1774. One member's far-dated trades slow every member's statement

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** One member saved 14,000 one-sided trades of 1 Wh, each for another 200 days from 2030 on. After the next roll-up another member's statement took 2.8 s, where it had taken 0.13 s. Six at once took the office to 2.9 GB.

**Cause.** `rollUp.note` writes a row of `days` for each day that a sale touches, which made 2.8 million. `view.index` loads them all for every answer.

**Fix.** One member's answer no longer loads the days, of which it used nothing. A roll-up adds about 1,024 days at most for sales that are too long to be totalled, and notes any more under `anyDay`.
The same trades now make 1,208 rows. The statement took 0.14 s, and six at once took the office to 108 MB.

**Cost.** A statement of all members reads the runs of positions that are noted under `anyDay`. It still loads all days, of which a short sale can add two. Totals that an earlier build made keep their days until they are made anew.

**Test.** `TestAMembersItemsCostNothingForOthersFarDates` and `TestFarDatesAddFewDaysToTheTotals`.

# 1774. One member's far-dated trades slow every member's statement

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** One member saved 14,000 one-sided trades of 1 Wh, each for another 200 days from 2030 on. After the next roll-up another member's statement took 2.8 s, where it had taken 0.13 s. Six at once took the office to 2.9 GB.

**Cause.** `rollUp.note` writes a row of `days` for each day that a sale touches, which made 2.8 million. `view.index` loads them all for every answer.

**Fix.** None yet, and none was tried. Days that are far from their block's time should be noted under `anyDay`, and an answer should load only its period's days.

**Test.** `TestAMembersItemsCostNothingForOthersFarDates`, which is expected to fail.

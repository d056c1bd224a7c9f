# 336. A finished range ignored a new grant

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** `settle --to 8 --out` exited 0 on a file with positions 5 to 8, after a grant for 1 to 4. `merge` likewise ignored a position that an input had gained.

**Cause.** The command returned before it began the stream, in which the check of gaps lay.

**Fix.** The range is now part of the stream, as `SettleRange`, which checks the gaps first. `merge` looks for each gap in each input.

**Test.** The transcript `extended.txt`, and `TestAMergeThatCanNeverBeWholeFails`.

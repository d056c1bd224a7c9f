# 1512. Salvage with --to did not say that its roster was stale

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A decree after the last trade had removed a member. Salvage with `--to` and the roster before exited 0, and said nothing.

**Cause.** It stopped reading at `--to`, and described the end only without that flag. Even then a stale roster got only a remark.

**Fix.** It always reads the blocks to the history's end and describes it. It then fails as `stale_roster` if its roster is from before that end. The trades and the books are written first, since they are right.

**Cost.** A run with a low `--to` checks the seals of all later blocks.

**Test.** `TestARunThatStopsEarlyKnowsHowTheHistoryEnds`.

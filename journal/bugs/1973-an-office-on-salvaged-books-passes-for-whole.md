# 1973. An office on salvaged books passes for whole

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Books were salvaged in a drill, and an office was then run on them. It stopped, and the ledger went on. `sealed statement --books` closed the month with 1,200 of 1,230 Wh, and exit 0.

**Cause.** The fix of [1942](1942-an-offices-database-passed-for-a-whole-history.md) looked for an office's mark only in books that had no record of a salvage. These have both.

**Fix.** The mark counts whether or not there is a record.

**Cost.** Such books need `--as-of`.

**Test.** `TestARunThatStopsEarlyKnowsHowTheHistoryEnds`.

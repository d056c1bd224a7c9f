# 349. A recent settlement by time needed the archives

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** With the archives down, `settle --since` failed for a time in the sitting epoch.

**Cause.** The search began in the middle of all history.

**Fix.** It goes back from the tip by heights, and looks at a recent epoch's first block before any earlier one.

**Cost.** An old time takes up to twice as many requests.

**Test.** `TestARecentTimeNeedsNoOldBlock`.

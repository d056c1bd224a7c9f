# 1582. A run that lowers nothing leaves no trace

**Status: open.**

**Found by.** A model, by reading, while it added the check for stale shares.

**How it showed.** A seller sells 5,000 Wh and delivers them, so the readings change nothing. It then sells 5,000 more for that time. The month closes with 10,000.

**Cause.** The office knows of readings only by the adjustments that they cause. To it this month is like one whose readings have not been applied.

**Fix.** None yet. An adjustment at the signed amount for each deal would do it, but triples the trades of a ledger and tells every party of nothing. One trade for each run, with its sellers and span, would be cheap, but is a new kind of trade, which an office of 0.4.0 refuses. Neither has been built.

**Cost.** None so far.

**Test.** `TestARunThatLowersNothingLeavesATrace`, which is expected to fail. It shows the cause, in the plan of a run.

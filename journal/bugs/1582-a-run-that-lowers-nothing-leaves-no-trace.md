# 1582. A run that lowers nothing leaves no trace

**Status: open.**

**Found by.** A model, by reading, while it added the check for stale shares.

**How it showed.** A seller sells 5,000 Wh and delivers them, so the readings change nothing. It then sells 5,000 more for that time. The month closes with 10,000.

**Cause.** The office knows of readings only by the adjustments that they cause. To it this month is like one whose readings have not been applied.

**Fix.** None yet. One cure was built and run on real processes. A run adjusts each seller's first deal even if its amount stays, and the reason names the span of all that seller's readings, against which the office already holds late deals.
That takes a dozen lines in `Adjuster.find` and no new format, and a repeat saves nothing. It makes the closing above fail, as it should, but it was not kept:

| Case | Result |
|---|---|
| A seller has a reading of 100 Wh and no deal, and then sells 5,000. | No deal can carry the trace, so the month closes with 5,000. |
| A file covers 31 August and 1 September, and the late deal is for September. | The office does not look at August's deal, so September closes with 10,000 Wh of 5,000. The command does not know the zone of the months. |
| The readings lack a day, and the late deal is for that day. | The closing fails, and applying the readings again does not clear that. |
| Every deal was delivered. | The seller and one buyer are told of an adjustment from 5,000 Wh to 5,000, for each new file. The guide promises a trade only for a deal that changes. |

An adjustment for every deal would mend the second and third cases, but not the first, and triples the trades of a ledger. The announcement of [1583](1583-a-held-adjustment-outlives-a-corrected-run.md) cannot serve, since only its author can find it, and any holder of a grant may close a month.
So the trace must belong to the run and not to a deal: one trade with its sellers and their spans. That is a new kind of trade, with a table in the office and a migration, and has not been built.

**Cost.** None so far.

**Test.** `TestARunThatLowersNothingLeavesATrace`, which is expected to fail. It shows the cause, in the plan of a run.

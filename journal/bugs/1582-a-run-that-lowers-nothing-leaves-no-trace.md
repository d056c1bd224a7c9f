# 1582. A run that lowers nothing leaves no trace

**Status: fixed.**

**Found by.** A model, by reading, while it added the check for stale shares.

**How it showed.** A seller sells 5,000 Wh and delivers them, so the readings change nothing. It then sells 5,000 more for that time. The month closes with 10,000.

**Cause.** The office knows of readings only by the adjustments that they cause. To it this month is like one whose readings have not been applied.

**What was tried first.** One cure was built and run on real processes. A run adjusts each seller's first deal even if its amount stays, and the reason names the span of all that seller's readings, against which the office already holds late deals.
That takes a dozen lines in `Adjuster.find` and no new format, and a repeat saves nothing. It makes the closing above fail, as it should, but it was not kept:

| Case | Result |
|---|---|
| A seller has a reading of 100 Wh and no deal, and then sells 5,000. | No deal can carry the trace, so the month closes with 5,000. |
| A file covers 31 August and 1 September, and the late deal is for September. | The office does not look at August's deal, so September closes with 10,000 Wh of 5,000. The command does not know the zone of the months. |
| The readings lack a day, and the late deal is for that day. | The closing fails, and applying the readings again does not clear that. |
| Every deal was delivered. | The seller and one buyer are told of an adjustment from 5,000 Wh to 5,000, for each new file. The guide promises a trade only for a deal that changes. |

An adjustment for every deal would mend the second and third cases, but not the first, and triples the trades of a ledger. The announcement of [1583](1583-a-held-adjustment-outlives-a-corrected-run.md) cannot serve, since only its author can find it, and any holder of a grant may close a month.
So the trace must belong to the run and not to a deal.

**Fix.** At its end a run asks the office for which sellers and times it knows of readings, and saves a *coverage* for the rest. That is a plain trade from `settlement` to itself, with the position that the run has listed, and up to 512 runs of equally long readings.
The office keeps it as a row of `changes` that is about no deal, so there is no new table and no migration. It holds late deals against a coverage as against a share whose deal has ended. The four cases above all come out right.

Two other forms lost:

| Form | Why not |
|---|---|
| An adjustment of a deal that nobody has accepted, with the sellers in its reason | Offices of 0.4.0 would already keep it. But every reader that counts or sums `adjust` trades would meet it, as the project's own market day does, and a reason holds only some 80 names. |
| One span for each seller, with its longest reading | Built first. The office could then not tell whether a reading crosses the month's end, and refused August for a late deal on 1 September. The first test of real use met that. |

**Cost.** A run makes one more call to the office. It saves one trade for each 512 runs that no adjustment shows, and none in a repeat. An office of 0.4.1 takes no notice of a coverage, so the command saves none while it talks to one.
Readings that were applied before the upgrade are covered once they are applied again.

**Test.** `TestALateDealIsHeldAgainstReadingsThatLoweredNothing`, `TestARunThatLowersNothingLeavesATrace`, and a scene of `cmd/sealed/testdata/readings.txt` on real processes.

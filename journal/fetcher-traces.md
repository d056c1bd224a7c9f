# What traces showed of the fetcher

## The problem

Bugs [71](bugs/71-lying-standbys-hints.md), [72](bugs/72-narrow-links.md) and [115](bugs/115-long-round-trips.md) had six expected failures, and many changes of constants had not cured them.
The plan was to move the fetcher to [the scheduler of pieces](rosters-in-pieces.md) if `make test-narrow` preferred that. The fetcher passed that target as it stood, so no second form was built, and the two were not compared.
Instead each request of a failing seed was printed, with the window and the patience. Most causes were plain from that, and were not the ones that had been guessed.

## Each change's gain

These are seeds that fail in the simulator. Within a bug, each row includes those above it.

| Bug | What the trace showed | The change | Before | After |
|---|---|---|---|---|
| 71 | Liars claimed one block more, so one range was open, and only they were asked. | The goal is at least what over f dealers told the survey. | 4 of 64 | 2 |
| | A range of 128 blocks came 16 at a time, and the others waited. | A range is at most twice the longest reply. | 2 | 0 |
| 72, large batches | Empty answers overtook the pieces, and the patience fell from 1 s to 250 ms. Everything was then asked for four times. | They are not timed while other requests are open. | 11 of 32 | 0 |
| The same, with drops | The window grew to 270 KB on the answers that got through. | After a drop it opens in quarter steps, as far as the rate justifies. | 6 of 32 | 0 of 64 |
| 72, small batches with drops | One request timed out, and its pool mate was struck off all 256 searches. Each became a rebuild. | A mate that has lately served keeps its place. | 8 of 128 | 0 |
| 72, a slow rebuild | The same liars' late answers of 512 bytes kept the window near its floor. | A peer's repeated lateness moves nothing, and a tiny answer is no sign of a drop. | 9 of 32 | 2 with either, 0 with both |
| 115, a full link | One slow round trip took the window from 8 MB to under 1. | It is cut by half at most. | 7 of 8 | 5 |
| | A lone mate could hold only half of the window. | It may hold seven eighths. | 5 | 2 |
| | Trials of rebuilding began while columns only waited behind manifests. | They do not. | 2 | 0 of 16 |
| 115, a slow mate | The mate's own delay passed for overflow, so trials ran in a window of 32 KiB. | Its delay is counted from its quickest answer. | 3 of 16; 2 of 32 with the three above | 0 of 64 |
| 115, drippers | The watch took 2 MB a round trip of a ledger that made 3, and never turned to ranges. | Two full replies in a row start them. | 2 of 28; 1 with the above | 0 |

The last was found because the earlier rows moved its failure onto the seed of `TestCatchingUpOverALongLink`.
On 128 seeds each, the three cases of a narrow link failed on 42, 25 and 14 before, and on none after. The changes were chosen on the first 64 of those seeds, and on the same simulator that tests them.

## What failed

- Keeping each request's patience as it was at its start left 14 seeds of 32 failing, where 11 did.
- Opening the window slowly after a drop, for all requests, starved the slow rebuild on 26 seeds of 32. It still did on 10 with tiny answers exempt, so ranges of blocks are exempt too.
- Bounding the window by the rate on every narrow link, with or without a drop, failed 9 seeds of 64 with small batches, against 7.
- Trials that are six round trips longer on a long link, which bug 115 had proposed, failed 4 seeds of 16 beside a slow mate, against 3.

## What is left

`TestANodeWithNoConnectionsFillsALongAndFastLink` allows 13 s for 85 MB. The first block comes at 4.2 s, the first column at about 10 s, and the window is 6 MB at the end.
By arithmetic the mate's one connection needs 12 round trips, or 7 s, to carry its columns from a first flight of 14 KiB. So copying would have to start at once and never wait, or use several connections. Neither was built.

The fetcher has more rules than before, and not fewer.

## On real processes

`make test-narrow` ran once before these changes and once after, on 9 cores that others shared, with a load of 110 to 220 on a machine of 32.

| Case | Before, 3.1 MB behind | After, 3.3 MB behind |
|---|---|---|
| 250 KB/s, a killed standby | 19 s, 4.7 MB | 19 s, 4.6 MB |
| 250 KB/s, a killed dealer | 18 s, 4.3 MB | 21 s, 5.2 MB |
| 250 KB/s, a paused standby | 15 s, 3.7 MB | **Its process was gone** |
| 1 MB/s, a killed standby and dealer | 6 s, 4.2 and 4.5 MB | 6 and 5 s, 4.7 and 4.2 MB |
| 1 MB/s, a paused standby | 5 s, 4.0 MB | **Its process was gone** |

**So the second run failed.** Both paused processes had ended without a line in their logs or a byte on their links, which points to a signal from outside. The cause was not found, and the target was not run again.
A cluster of 10 dealers, run to see their exit codes, had both survive the pause and return within the limits. No run shows a gain on real processes, whose batches here were too small for the causes above.

### After the fix of bug 255

**`make test-narrow` ran at 92bdb308, and failed.** Its 192 nodes had four cores, and three at the end, on a machine with a load of over 500 whose syncs took seconds.
At the load's last report, 444 of its 10,000 trades were saved. So the backlog was 0.6 MB where it is usually 3.3, and both limits shrank with it: the bytes allowed were 1.2 MB.

| Case | Time, and that allowed | Taken in |
|---|---|---|
| 250 KB/s, a killed and a paused standby | 13 and 9 s of 17 | **1.4** and 0.9 MB |
| 250 KB/s, a killed dealer | **18 s** of 17 | **2.2 MB** |
| 1 MB/s, a killed and a paused standby | 11 and 11 s of 12 | 1.1 and 1.0 MB |
| 1 MB/s, a killed dealer | **14 s** of 12 | **2.3 MB** |

We guess that a restart's fixed bytes, and a slow start on starved cores, outweigh so small a backlog. That was not traced. A run on 16 cores had its full load, and **failed** for another reason: [bug 261](bugs/261-queued-copies-are-rebuilt.md).

To see whether [that fix](bugs/255-a-fast-link-passed-for-narrow.md) does harm, each case then ran with it and without it, side by side, three times. That cluster had 66 nodes and 22 seats, in memory on three cores, and saved its 300 trades a second.
The backlogs were 3.0 to 3.3 MB. This is a diagnosis on a smaller cluster, and no substitute for the target.

| Nine nodes in each cell | With the fix | Without it |
|---|---|---|
| 250 KB/s, with 46 to 50 s allowed | 14 to 18 s, 3.5 to 4.5 MB | 13 to 19 s, 3.3 to 4.7 MB |
| 1 MB/s, with 19 or 20 s allowed | 5 to 6 s, 3.4 to 4.4 MB | 5 to 8 s, 3.4 to **6.8 MB** |

All 18 nodes with the fix met both limits. One without it took in too much.

## Size

Lines are those of `wc -l`, without tests and `doc.go`. A named duration is a constant whose definition holds a unit of package `time`.

| | 8315baf | Now |
|---|---|---|
| Lines of `client` | 5,737 | 6,648 |
| Its named durations | 18 | 15 |
| Lines of `fetch`, `follow` and `catchup`, and now `pull` and `rosters` | 3,162 | 4,465 |
| Their named durations | 41 | 43 |
| Lines of the TypeScript client | 4,172 | 5,346 |

The aim was fewer of each, and only one count meets it. The clients have also gained anchors, notices and budgets.
Members still fetch the registry, committees, blocks' bodies and dealers' answers whole. The first three could be [pieces of their flat digests](pieces-of-a-flat-digest.md), which would add code and delete little, since the answers need the stream's window anyway.

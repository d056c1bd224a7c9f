# The check of version 2, on one machine

A model that had written none of the system ran these on eight cores of a shared machine of 32. Its load average was between 50 and 430, and its disk was often the bound. Every run is here.

## The promise check

It had never been played whole on our own engine, escrow, abridged proposals or streams in parts. Each seed was played once, but for 13 and 16, where the check itself was wrong.

| Seed | Product | Dealers, trades a second | Scenes | Verdict |
|---|---|---|---|---|
| 1799408011 | d155c83 | 16, 70 | All 46 of the time | Held, with all 93,769 honest trades saved and 16 forgeries of 16 noticed. `make` then failed, because the script `run` had been edited while it ran. |
| 11 | d155c83 | 7, 30 | The office, rosters, an anchor and a burst | Held. But 1,520 trades at once took 0.8 s and overloaded nothing, so `overload` replaced that scene. |
| 12 | d155c83 | 7, 30 | The agent and `overload` | Held. 1,165 calls to save ended as `overloaded`, and the backlog cleared within 8 s. |
| 1 | d155c83 | 7, 50 | The three of `make test-promises` | Held. |
| 13 | d0a5498 | 7, 30 | The consortium's two | **Stopped, with two failed handovers, by the check's own fault.** `sealed dev handover` signs with the founding keys, so once those were retired it waited three minutes in vain. |
| 13 | 510b459 | 7, 30 | The same, calling rounds by the authority's commands | Held. |
| 14 | About 485274a | 7, 80 | The archives' two | Held. |
| 15 | 8352227 | 7, 60 | `churn` and the office's three, with shards | Held. |
| 1799410768 | About 485274a | 16, 120, with archives and the market | 46, then the archives' two; cut short | **One limit missed,** and no wrong answer. See below. |
| 16 | f0a3d8e | 7, 100, with archives | Wipes, archives and the consortium | **Incomplete.** A wiped node now joins from a snapshot, and the check took its start above height 0 for a wipe that had failed. |
| 16 | f0a3d8e | The same | The same | **Stopped, with eight old trades unreadable, by the scene's own fault.** See below. |
| 16 | b1206e6 | The same | The archives' and the consortium's four | Held. |

**The long run missed a limit.** In `few-from-twins`, five wiped dealers did not vote within the check's 180 s. The one whose log was read took 206 s, for 11,500 blocks, with steady progress. That breaks B15, P29 and P51 by the judge's count.
The load average was about 300, a second run shared the cores and the disk, and nodes could not yet join from a snapshot. It was not played again.

That run was stopped after 38 minutes, for lack of time. Its record was judged against one node's order, so it had no last reads, audits or comparison of all nodes.
638 statements and 494 inboxes were right, and saving resumed in time after all 23 outages. The cut left 591 trades of the last 10 s without a receipt, and ten in the order whose IDs were not yet recorded. The judge flagged those too, and two streams, of which the first went wrong at one of the ten.
**So the nine scenes of the market have been played only at 7 dealers.**

**`archives-away` first destroyed data itself.** While every archive was gone, the nodes made their folders anew, wrote a volume there, read it back and dropped it. The scene then deleted those folders, which lost that volume at every operator at once.
No promise covers that, so it now puts the old files beside the new. The long run had the first form too. But the finding stands: a node does not refuse a folder that has vanished, as an unmounted volume does, and goes on dropping into its replacement.

The rates are below the default of 200, to spare the disk. The new scenes are in [the check's README](../promise-check/README.md#the-market).

- The judge works out deals and sums from what was sent, with none of package `deal`'s verdicts. Asking a second office would only have compared the code with itself.
- The market runs through every fault, and not only in its own scenes. It is off unless one of those is chosen, so CI's three have the load that they had.
- Processes of a trial cluster share one roster's file, so no earlier run had made a roster travel. Traders, newcomers, the office and, from `changing-rosters` on, gateways now have copies.
- Wiped dealers took 21 to 23 s to vote again in `wipes-in-a-row`, and added nodes 37 s to stop `joining`. Beside a paused gateway, the three decrees of `changing-rosters` took 39 s, against 3 s beside a dead one. None of those was traced.

## Other runs

| What | Product | Result |
|---|---|---|
| `make test-one-machine` | bc4afbf | Passed, with all 23,954 trades saved. |
| The same command, keeping its results | d155c83, then bc4afbf | Both passed. Handovers beside slow disks took up to 14 and 15 s, and no second saved nothing. |
| The ten scripts of the outside review | d155c83 | All exit with 0. |
| Nine of them, without the audit's ten minutes | 8352227 | All exit with 0. |
| `TestAThirdServesReadsAgainWithinItsEpoch` with `-returning-seats 64` | d541335 | Passed, for 21 dead and for 21 wiped. |
| `make test-narrow` | 8352227 | Passed, in 6 to 25 s where 20 or 50 are allowed. |

Nothing was changed for `make test-one-machine`. [Its last failure](bugs/178-an-erasure-waited-for-the-last.md) had half of the cores that it asks for, and a cross-check that has since been corrected. That run's block of 52 s did not come back, and is still unexplained. The full size was not played.

**At 8104c29 `make test-one-machine` failed,** in one run on an idle machine, and was not repeated. All 23,954 trades were saved, and no erasure was late. But P12 lacked evidence: two dealers' keys of epoch 3 "were never seen".
The one that it names had a slow disk, missed that handover, and then passed through the whole epoch in 50 ms without voting. So it probably never held such keys. `check/erasure.go` expects keys at every seat that is not `Keyless`, and under escrow none is.
The check should ask whether the seat's offer was ordered, and [now does](check-of-653d9eb.md#faults-of-the-check-itself). Nine of the ten outside scripts were run again at that commit, and exit with 0.

## Lying and slow sources

Nobody had attacked [streams in parts](streams-in-parts.md) or [the bulk catch-up](bulk-catch-up.md). These ran at d155c83, in simulated time, once each, and were not kept as tests. **No answer was wrong.**

**Settlement.** It read 1,157 trades in five blocks, four of which came in parts. All gateways but the last lied, of 3 or 6, by frames and by Connect. With 18 lies, an honest control and two links, that made 152 runs.
The liars delayed parts by 0.9 to 50 s, hung, pleaded overload, turned after three true parts, refused, flipped bits, sent nothing, sent 200 KB of junk, padded true parts to that size, stripped manifests, or delayed reads and blocks.

| Link | No liar | Beside junk or padding | Beside any other lie |
|---|---|---|---|
| No limit | 0 s | 0 s | Up to 18 s |
| 64 kbit/s | 121 to 156 s | 177 to 696 s, and one run failed | 116 to 299 s, and one run failed |

Both failures were `unavailable`, after the member's minute, beside five liars of six. In one they pleaded overload ([bug 212](bugs/212-pleas-of-overload-end-a-stream.md)). In the other they padded parts, which led to [bug 208](bugs/208-a-part-of-a-manifest-could-be-32-mb.md).

**A wiped dealer** fetched 2,000 batches from six others that took 20 ms to answer, of which two lied. It took 6.4 s with no liar, and 4.7 to 8.2 s beside each of twelve lies.
They left out or forged manifests, gave one block late, were slow, or supplied the dealer's own columns one at a time or just in time.
The guess was that a liar could make itself the preferred supplier and then drip. It could, even with a column that was never checked ([bug 213](bugs/213-an-unchecked-column-chose-the-supplier.md)), but that cost only the 1.8 s of the worst run.

## Two planted bugs that the search had stopped finding

"A replaced dealer is never asked" had become harmless. Since dealers keep [spares](spares-from-dealers.md), any other acknowledger supplies the column that only the replaced dealer had.
`TestAReplacedDealerIsAskedForItsColumn` showed that: it passed with the plant, passed with no supply from spares, and hung with both. So that test had stopped guarding its fix too.
It now runs with no spares, and hangs under the old plant. The plant now also takes out the supply, and the unchanged search found it in 10 trials.

"Wipes in a row lose a trade" was not found in 13 minutes. Storms count a wiped dealer as faulty for its whole epoch, and each wipe used to end in a refresh. With escrow the epoch goes on, so only one dealer of four was ever wiped.
Under the new trouble `wipes in a row`, a dealer stops counting once it votes again. Nine trials of 27 then found the plant. Without the plant, 80 trials with that trouble passed, through 1,907 outages. No seed draws it, so the plans of CI are as they were.

All eight are now found, but in three runs of parts of `make test-search-planted`, and not in one.

| Plant | Trials | Of 10 replays, failed |
|---|---|---|
| A fork | 8 | 10 |
| A lost trade | 138 | 0 |
| A withheld manifest | 697, where it once took 22 | 10 |
| A stalled repair | 40 | 10 |
| A replaced dealer is never asked | 10 | 4 |
| A winner never learns that it sits | 12 | 4 |
| Wipes in a row | 27 | 10 |
| An old folder signs twice | 20 | 2 |

The withheld manifest now needs victims that change. A plan of that siege alone found it in 3 seeds of 16, and with a fixed victim in none of 16.

## Changes to tests

The changes of others between d155c83 and d541335 were read as differences. None loosens a limit, a seed or a workload.
The test of a full gateway's pause before accepting went with that pause. `TestLateAnswersNeverStarveARebuildOnASlowLink` has one seed under the race detector, and all 31 in `make test-seeds`.
The clients' traces were rewritten for a new rule, and were not checked line by line. Two plants had lost their places to other changes, and were moved.

# One history, and one way to catch up

The budgets, lags and hedges below have since been replaced by [one fetcher](fetcher.md).

## The problem

CometBFT comes with a block store, a state store and a block sync of its own. A node here also needs manifests and columns, which the engine never sees, and 536 of the 600 nodes
do not vote at all. Using both would have meant two histories that can disagree after a crash, and three ways to be behind.

## The choice

The ledger's store is the only history. The engine is started from the ledger's tip, and is told when the tip has moved without it ([engine-transport.md](engine-transport.md)).
Every block that a node did not vote for comes through one function, `pull`. We did not build the alternative.

A few rules took some thought.

| Question | Answer | Why not the obvious one |
|---|---|---|
| When has a node caught up? | When 43 dealers, itself included, have each told it a height that it has since reached. | "The highest claim" lets one liar keep it waiting for ever. "22 agree" may be 21 liars and itself. |
| And with only 22 alive? | After 3 s it answers, but does not vote. | Readers must be served, and what they get proves itself. There is no quorum to vote with anyway. |
| What does it serve meanwhile? | Its status, blocks, manifests and columns. | Otherwise 64 nodes that restart together wait for each other. |
| Does a standby check certificates? | No, only the block's seal. `sealed audit` checks everything. | At 0.9 ms a certificate and 60 a second, 536 standbys would spend 29 cores repeating what 22 honest voters did. |
| Must a block wait for its column? | No. Gaps are filled in the background. | A slow dealer would otherwise stall its vote on data that it can recompute. |
| When may a dealer say "unknown ID"? | Not while a block that it has checked is undecided. A gateway needs 43 such answers. | A receipt exists once 43 have voted, before most have committed. A read just after it could otherwise miss. |
| A winner that posted no keys? | It votes with its identity key. | If its seat were simply empty, 21 liars among a bare 43 could fall silent, and the refresh that would mend that needs blocks. |

Start-up replays only the blocks with notes since the epoch's snapshot. That works because time alone never changes the state: a deadline is a note that a proposer adds.

## The decisions, apart from the I/O

The rules first lived in four goroutines with their own timers, and could be tried only on real clusters of four to eight nodes. They are now a state machine,
`catchup.Planner`, with the same rules and periods, and the node has one loop that drives it. The tests of the node and the lab did not change.

`go test ./internal/node/catchup -run 'Storms$' -seeds 5000` runs 5,000 storms among 4 seats, as many among 7 and 50 among 64. A storm has loss, delay, cut links, crashes, old and empty
disks, everyone restarting together, only f+1 alive, and five kinds of liar. All passed, in 83 CPU-seconds on a 32-core Xeon shared with other work.
The simulator's engine is a stand-in, a history is only its height, and the committee never changes. Columns and handovers are left to the tests on real nodes.

The storms found no bug, so we planted eleven, one at a time.

| Planted | Caught by |
|---|---|
| Vote one dealer short of a quorum; count a dealer as level whatever it claimed | Safety, within 27 seeds |
| Wait for the highest claim; a turn that never ends (two ways); no pull from a witness that is ahead | Progress, within 9 seeds |
| Answer only with f+2; stop after one reply from a source that has more | Only f+1 alive, within 89 seeds |
| Draw a hint by the real clock | `TestASeedRepeatsItself` |
| Stay with a source that holds blocks back | `TestAStandbyLeavesASourceThatHoldsBlocksBack` |
| Stay with a source that fails | Nothing, for the audit moves the node on two seconds later. `TestAStandbyLeavesAFailedSourceBeforeAnyAudit` was written for it. |

Writing the safety check made the promise exact. A node votes at or after every block that its committee sealed before it started. It need not *hold* the last of them, since those who
voted for a block may not have committed it yet.

## A slow return

In a run on many machines, the four nodes of one VM were still behind or short of columns 35 s after a full disk, and its two dealers missed their keys at the next handover.
The full disk was not the cause. Three other VMs had the same fault and were back in 2 s. This one took 2.4 to 2.9 s to open a store where they took 0.3 to 0.9,
and was the slowest of all 32 again after the blackout. Its logs do not say whether it lacked disk or CPU. They do show its dealers voting, and yet 81 blocks behind 50 s later,
while its standbys closed gaps only as fast as new ones opened.

So we slowed nodes on purpose. In one cluster of 128 nodes at 500 trades a second, we killed several pools for 13 s, and restarted each with its own build and handicap.
All therefore met the same load and the same noise, on a 32-core Xeon that was heavily shared. A slow disk did one sync at a time, each after a sleep. The script was not kept;
`go test ./internal/node -run 'Share.*Sync|DrawnAgain'` shows the same faults by counting.

| Handicap | Build | Dealer's lag in blocks, about 10 s after the restart | About 50 s after | Blocks that it fetched, in MB |
|---|---|---|---|---|
| 50 ms a sync | before | 10 | 0 | 31 |
| | bd95ed9 | 0 | 0 | 5 |
| 100 ms a sync | before | 24 | 49, and growing | 146 |
| | bd95ed9 | 2 | 1 | 14 |
| 250 ms a sync | before | 40 | 110, and growing | 292 |
| | the first two fixes below, alone (not committed) | 5 | 30, and growing | 86 |
| | bd95ed9 | 6 | 3 | 30 |
| A fifth of a core for the pool | before | 10 | 0 | 25 |
| | bd95ed9 | 0 | 0 | 12 |

There were four faults.

- **One sync for each block.** A dealer's syncs also queue behind those for its batches, so at 100 ms each it added blocks more slowly than the committee made them. A reply's blocks now share a sync.
- **Pulls never ended.** One should stop when another has moved the tip first. But all that waited for the same sync counted the block as theirs, so one more joined every 300 ms.
- **A convoy.** With those two mended, a dump of the goroutines showed 25 pulls queued for the disk, each a block longer than the one before: one sync a block again. Now only the longest is added.
  Its blocks are checked by then, so a liar cannot make the others yield to nothing.
- **A winner did not hurry.** One that lacks old columns offers no keys, and has 7 s. A dealer that was drawn again never hurried for them. Any other winner began to only at its next page of 256 gaps, which had taken 6 s on that VM.

The lagging dealers had also named honest gateways for a `flood`, since certificates piled up with them. That is no longer counted as an offence.

We expected the repair of columns to be the fault, through hedges that bring in every source when the asker is the slow one. Bytes for each repair differed too little for that, and we left it.
A lagging dealer is still avoided by its standbys, which then rebuild columns that it holds. And a node that is behind still keeps an epoch's secrets until 10 s after it has the block that ends it.

## A winner that still waited

The test of a dealer that is drawn again failed when `make test` was held to two cores, and then in 1 of 48 runs on crowded cores. The test was right. Gaps are filled a page at a time,
and a draw released only those of the page in hand. If that held a few that nobody answered for, the winner waited out their 10 s, and the handover ended without its keys. Now it leaves them and starts
a new page (a71d42f). A second test set the moment up: it failed 16 runs of 16 before, and none after.

## Eight nodes that stayed behind

`siege` at the full rate with 600 nodes ([report](reports/many-machines/siege-600-3.json), 5be602e) saved every trade, and 585 logs were the same. But eight nodes gained no block for a minute after the load,
and that fails P4's check. The one that the report names shares a VM with seven others that their logs show three epochs behind. That VM lost about one of its four cores to its host throughout, and by the end resent
about 900 segments a second. The logs that we kept end before the check, so **the cause is not proved.**

The suspect is the one that we had dismissed above. A repair asked 22 more nodes every 250 ms for as long as it lacked columns. With 600 nodes to ask, and four repairs at each of nine nodes,
that comes by arithmetic to 3,000 columns a second for one machine, whether or not there are new trades. A pull that shares that link has 5 s.

| Option | Outcome |
|---|---|
| Each wait of a repair is half as long again, as a manifest's already was | Kept (a71d42f). In its test one repair asked all 27 others before, and at most 20 now. The cost is a few hundred milliseconds more when it meets silent dealers twice running. |
| A pull gets longer after each that timed out | Not built. A partition looks the same, and the node would be slow to notice its end. |
| A pull asks for less after one that timed out | Not built. At the peak one block is about half of a full reply already. |

That change was not enough: the next section shows the same symptom with it and without.

## A node that is slow itself

This section has the cause, and a cure that we took back (fa37045). [The next](#smaller-replies-and-no-longer-waits) has the one that we kept, which is partial.

We gave real nodes a narrow link: a private network namespace, an HTB class on loopback for each group of victims, and a build that dials from an address of its own. The script was not kept.
At fa37045, `go test ./internal/node/... -run 'Link|Liars'` shows the same faults by counting. The cluster had 64 dealers of 192 nodes on six cores of a 32-core Xeon, shared with other work.
Standbys came back 100 blocks behind, which is 3.9 MB of blocks and 10.7 MB of columns for each. A cell is one run, or the range of two.

| Link | 5be602e | 00ff582, with the fix above | fa37045: has the blocks | and the columns |
|---|---|---|---|---|
| Eight nodes share 4 MB/s | Seven gained nothing in 120 s, and took in 480 MB | The same | 45 to 54 s | 70 s; a quarter of them by 120 s |
| 1 MB/s | One reply in 120 s | The same | 17 to 24 s | 46 to 75 s |
| 250 KB/s | | | 44 s | 118 s |
| 64 KB/s | | | Nothing yet at 120 s | |
| 1 MB/s, with 100 trades a second | | One reply in 120 s | 26 s | 37 s |
| No limit, eight nodes on one core with 100 busy loops | | At 72 s three had the blocks, and five did not answer | 11 s | 33 s |
| No limit, three runs | | 0.3 s, and 2.3 to 2.5 s | 0.2 to 0.3 s | 2.3 s or less |

**The cause is overlap.** One reply is 2 MB, or 2 s at 1 MB/s. But another node was asked every 300 ms, so none came within 5 s, and a reply that was given up still crossed the link.
Repairs did the same: a copy that took 200 ms counted as silence, so every gap became a repair, whose 22 and more connections left a pull a small share of the link.

This gives the symptom of the eight nodes, on the commit of that run. Their VM had idle time while it resent 900 segments a second, which points at its network. A lack of CPU alone wasted ten times the bytes
in a cluster of 16 dealers, but stopped nobody there. Before the fix, two rehearsals of the independent check that held eight standbys to 0.06 cores did fail P4. **That it was the cause there is still an inference, and the run has not been repeated.**

A node cannot tell a slow link from a liar by one source, so we had it keep a pace. At zero the old rules hold. Once three random witnesses in a row are late (six at a start), or f+1 dealers,
it doubles its waits for each further one, keeps to one source, tries a rival every fourth turn, and leaves columns until it has the blocks. Columns are waited for as long as half of the last repair's took.

| Option | Outcome |
|---|---|
| Stretch each rule's own timer (not committed) | Ended the standstill. In the simulator 58% of the link went on rivals. Later drafts found that pulls which are out of step each add a little, and so all go on for ever. |
| Let any late pull slow the pace (a995306, e0adc27) | Taken out again (b09cdbb). Liars give most hints, so beside five of 16 a dealer on a **good** link took up to 61 s to catch up, against 1.8. A reader found it. |
| Count only dealers drawn at random, and only after a few (fa37045) | Kept at first, and taken out (5c26ff0): see below. In 36 simulated cases of 150 seeds, no maximum rose by over 0.6 s, but for a level standby beside one kind of liar: 0.2 to 2.4 s. A slow start costs more: 17 to 24 s at 1 MB/s, against 9. |
| Fill columns while blocks are fetched (a995306) | Two of eight nodes gained nothing in 100 s. With blocks first, seven were level by 50 s. |
| A repair never asks more nodes than have answered (e0adc27) | The eight had their columns in 46 to 55 s. But by arithmetic 21 silent seats in a row cost 3.3 s, so the first hedge is full again. Making it full only in a hurry was within the noise. |
| The asker says how many bytes it wants | Not built. It changes a format, and a long round trip or a slow sync looks like a narrow link, where smaller replies make things worse. |
| Time out only when no bytes come | Not built. A liar can drip bytes. It would still cure most of the first limit below, and is the thing to try next. |

What was left with the pace:

- **A pace outlives the slowness, and liars can use that.** Each liar that is drawn holds all pulls for a turn of up to 38 s, or four turns if it drips. A reader simulated five liars of 16, and a link that healed after 40 slow seconds.
  The worst of 40 seeds took 49 s, against 5 with no pace. With a cut in between it took 99 s beside stallers and 314 s beside drippers, and without liars 5 s against 0.8. If that node is the 43rd dealer, the ledger waits too.
  We tried to spare dealers, by letting them take up a pace only after a slow minute (810aa13). A dealer was then level within 1.6 s in all those cases. But on a link that stayed slow it gained nothing in fifteen minutes:
  the first minute's abandoned replies fill the link. The cure is probably to ask the transport whether bytes are arriving, and not to infer that from lateness.
- A node takes in about eight replies before it settles, and then gains 2 MB at a time. Rivals waste some of the link too. The simulator tests that a link twice as fast as the ledger grows catches up, and that a slower one spends over half on new blocks. One that is barely faster will not catch up.
- Mending a damaged block still asks for a full reply within 10 s.

Two of its own tests were loosened while it was written, and a reader saw both. They went with it.

**Why it went.** We first accepted those minutes beside liars, as the price of a node that is not stuck without them, and qualified P18. Then two older tests failed. A winner of a draw kept the long waits that silent
sources had taught it, and missed its keys; f6bfbd8 mended that. And `TestStorms` stalled past its 60 s on seed 663: a dealer kept to a liar that dripped a block every 4.5 s, and drew liars for three rivals running.
Of 30,000 storms 4 failed with the pace, and none without. Each further wait has a third of a chance, so no constant removes that tail, and tuning would only have fitted the seeds.
A slow link costs one node until it mends. The pace let liars stall the whole ledger after it had mended.

## Smaller replies, and no longer waits

The pace failed because it made a node wait, and whoever makes a node wait can be a liar. So this time no turn or timeout of a pull changes. Only its size does.

- **Proof first.** A node takes its link for narrow once f+1 dealers were late within a minute: a reply took 2.5 s, or never came over a live link. One of them is honest. Until then it pulls as before.
- **Then small replies.** Each source is asked for 32 KB, and for more while the size adds under 100 ms to its quickest reply. One full reply within 300 ms ends this, as does a minute with nothing to fetch.
- **Columns.** An unhurried repair waits for a copy in proportion to what f+1 dealers lately took, up to 4 s. Without that it gave up the copy for 22 columns. A draw ends such waits at once.

The size travels in a field that older builds ignore, so builds can be mixed. An older source sends a full reply.

[narrow.py](../tools/narrow.py) runs 64 dealers of 192 nodes, has some miss 20 s of trades, and lets them return over narrow links. Old and new builds share one cluster:
`unshare --net tools/narrow.py bin /tmp/narrow 500 old,1000,standby,killed bin,1000,standby,killed`. At 500 trades a second a node has 4 to 6 MB to fetch.
A cell is the time until it had blocks and columns, in one run on a 32-core Xeon shared with other work. "No" is not within 200 s. The last column's run had five cores, and half as many blocks.

| Link, and who returns | a35b596, two runs | 4a05bb3 | da21715, kept |
|---|---|---|---|
| 100 MB/s, a restarted standby | 3 s; 3 s | 3 s | 3 s |
| 2 MB/s, the same | No; 71 s | 40 s | 19 s |
| 1 MB/s, the same | No; no, with 2 blocks or fewer | 98 s | 114 s |
| 500 KB/s, the same | No; no | 148 s | The blocks in 158 s, and not the columns |
| 250 KB/s, the same | No, with no block | | No, with half of the blocks |
| 1 MB/s, a paused standby | 11 s; no | 65 s | 45 s |
| 1 MB/s, a restarted dealer | No; no | 99 s | 100 s |
| 1 MB/s, a paused dealer | No; no | 84 s | 37 s |

| Option | Outcome |
|---|---|
| Ask for little whenever another pull is open (0557069) | Far better on a narrow link: 17 s at 1 MB/s, and 48 s at 500 KB/s. But a reader found it worse on **good** ones, with no liar. On a slow disk a one-block reply puts two pulls out of step, and each then costs a sync. On real nodes with 150 ms syncs and blocks weighed as at the peak, catching up took 16 to 20 s against 8. |
| The same, only after proof (4a05bb3, da21715) | Kept. Of 198 simulated cases on good links, with disks, distance and liars, 194 gave the same times as before and none was much worse, if a cut link fails its calls in 4 s as a real one does. That simulator was the reader's, and was not kept. The 30,000 storms pass. |
| End a small pull that another overtook, as a full one ends (not committed) | Two or three times as fast on a narrow link. But near liars that drip overtake every small reply, and kept a far node behind for good. So it goes on while it grows. |
| Leave columns until the blocks are in, and rebuild one at a time (not committed) | With 0557069, at 2,000 trades a second, it got a restarted standby level at 500 KB/s. But liars could have held columns back for a minute after a link healed. |
| Hold back a rival while bytes arrive | Not built. One liar that trickles looks just like a narrow link. |
| Close the link of a reply that is given up | Not built, for lack of time. It is the thing to try next: see the first limit. |

What is left:

- **The proof is dear.** Some 40 full replies are asked for before 22 dealers are late, and all still cross the link. That is most of the 100 s above.
- **A reply is at least one block with its manifests,** and a rival is still asked every 300 ms. So a link must carry several blocks a second, which at the peak is several MB/s. We have not tried blocks of that size on real nodes,
  so the eight nodes of `siege` may not be cured.
- **Small replies can be the worse choice,** and beside f liars that stall, one late honest dealer sets them off. In the reader's simulator, with 1 MB blocks, 12 MB/s and five stallers of 16,
  a standby's worst seed of 20 was then not level in 120 s, against 58. With small replies forced on, a far dealer took 4 to 5 s against 1.2, and with 1 MB blocks and 250 ms syncs the worst took 105 to 120 s against 22.
  Where a full reply takes over 300 ms they need not end: a level standby at 12 MB/s then lagged by 7 to 20 s against 1, and got half of its blocks without columns.
- **One test fails,** and so is outside `make test`: `go test -tags show ./internal/node/catchup -run AfterASlowSpell`. It puts 30 slow seconds before `TestNearLiarsCannotKeepAFarNodeBehind`, and keeps that test's limit of 15 s.
  The far node is level in 13.6 to 16.6 s, against 11.2 to 15.0 with full replies. Growing fourfold, or by what the last doubling cost, left the worst at 15.4 s (neither committed). On 600 seeds full replies miss the limit too, at 16.6 s.
  We kept the change all the same, since without it `TestANodeOnASlowLinkCatchesUp` fails, and by far more.
- A winner's hurried repairs, the fetch of a single manifest and the mending of a damaged block still hedge as if the link were fast.

## Wrong guesses

- We took a smaller reply for harmless, since it makes nobody wait. Our simulator had no disk.
- We took the cost of the pace for one that needs a slow link. Lost and late messages were enough to raise it.
- We took a node on a slow link to need a *very* slow one. 1 MB/s was enough, for an idle ledger that was 4 MB ahead.
- "Liars are under a third" holds for a witness drawn at random, and not for a node that offered itself.
- We first treated a damaged record of votes like any failed read, and stopped. That node could then never start again. It now destroys its keys, so that it cannot
  contradict itself, and asks for a refresh (`TestADealerComesBackFromAnyDisk/votes_damaged`).
- The first draft had a source for each kind of lag: pool mates when far behind, the seat's dealer when near, and cancellation between them. It was thrown away before it ran. Now
  any node that is known to be ahead may be pulled from, and a pull goes on only while it is the one that moves the tip, so the fastest honest source wins by itself.

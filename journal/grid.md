# The grid after the collapse

**The question, written before any machine was borrowed.** With 600 nodes and 40,000 real clients, 8315baf saved 23% of `peak`. The [cures](collapse.md) were found on one machine, with seven dealers and narrow links. One machine cannot hold 600 nodes at 20,000 trades a second, since their disks alone would take 2.6 GB/s. So only the grid can say:

1. Does `peak` now save every trade, with a worst p99 of at most 1 s and settlement at most 5 s behind, when controllers submit by name?
2. At twice that load for a minute, does saving stay at 80% of its best, and recover?
3. Which stage and which role bind next?

**The grid** is the one on which the collapse was seen, since a smaller one would not answer the first question: 600 nodes on 64 four-core VMs with each pool spread out, six eight-core gateways, 40,000 real clients on twelve eight-core VMs, and one more for settlement. The VMs' network is a tunnel that uses their own cores, and their speeds vary between runs.

**The questions of the third cluster, written before it.** The second lost up to half of its machines' CPU to other tenants, so it said little. Do the staggered checkpoints, the chain of standbys and abridged proposals bring `peak` within 1 s, and end the stalls at twice the peak? What do handovers with notice, a burst, a dead third and the siege cost at full size? One machine is saturated by each of those at a twentieth of the rate.

## Every run

No check found a violation in any run, and no read failed. The machines had no taps, so P10 to P12 were not checked. The last three columns are a batch's mean times at the gateways.

| Code | Workload | Saved | Median, ms | Worst p99, ms | Longest gap between blocks, ms | Settlement lag, ms | Build, ms | Acks | Block |
|---|---|---|---|---|---|---|---|---|---|
| 34c7119 | [`peak`](reports/many-machines/34c7119-peak.json) | all 1,309,393 | 366 | 2,621 | 1,340 | 1,587 | 15 | 131 | 99 |
| 34c7119 | [`twice_peak`](reports/many-machines/34c7119-twice-peak.json) | all 3,308,210 | 4,461 | 97,789 | 3,997 | 3,927 | 199 | 552 | 441 |
| 34c7119 | [`siege`](reports/many-machines/34c7119-siege.json) | 77.3% | 25,471 | endless | 7,652 | 14,045 | 506 | 851 | 6,703 |
| 1b7e3c4 with notice | [`peak`](reports/many-machines/1b7e3c4-peak.json) | all | 353 | 18,771 | 325 | 2,406 | 9 | 81 | 80 |
| 1b7e3c4 with notice | [`siege`](reports/many-machines/1b7e3c4-siege.json) | 97.8% | 5,539 | endless | 5,200 | 9,179 | 277 | 602 | 1,877 |
| c2dc0ea | `peak` | all | 321 | **766** | 176 | 748 | 10 | 91 | 79 |
| c2dc0ea | `twice_peak` | all | 3,824 | 74,665 | 3,122 | 3,416 | 236 | 473 | 388 |
| c2dc0ea | `two_handovers` | all 1,509,549 | 443 | 1,658 | 702 | 1,380 | 12 | 153 | 136 |
| c2dc0ea | `siege` | 88.5% | 9,835 | endless | 9,855 | 7,491 | 377 | 636 | 2,373 |
| c2dc0ea | `burst` | all 120,000 | 1,717 | 5,063 | 307 | 801 | 13 | 120 | 118 |
| c2dc0ea | `dead_third` | 86.8% | 9,044 | endless | 9,059 | 2,119 | 272 | 652 | 1,027 |
| c2dc0ea | `peak` | all | 318 | **668** | 180 | 975 | 10 | 83 | 81 |

**The reports of c2dc0ea were lost.** They were too large to fetch with the profiles, and the machines were given back before that was noticed. Its figures are from the summaries printed after each run, and its stages' times from four of the six gateways. A `twice_peak` on the second cluster was abandoned as it began.

## What they showed

**The collapse is gone.** The first run had the client's budget, the gateway's window, columns sent once and IBFT, and saved everything.

**Every node made its checkpoint at the same block.** In the first `peak` the p99 of a second rose from about 450 ms at seconds 14, 27, 40 and 53, which is every 262,144 trades. The last of those spells stopped blocks for 1.3 s, and set off 40,000 refusals. Each node now draws its own interval, up to a quarter longer or shorter. A random first phase alone was rejected: the count restarts at a block's end, so nodes that once met would stay together. The one later `peak` whose seconds were read, and that the host left alone, has no such rhythm. Other changes landed in between, so this one's own gain is not separated.

**The second cluster measured its hosts.** The median machine lost 15% of its CPU to other tenants in its busiest window, against 2.5% before. One load machine lost half, and ran 18 s behind its schedule from second 5, which is the whole of that p99. The ledger's stages were as quick as in the good runs.

**At twice the peak it saves about 27,700 a second,** which is 85% of the 32,589 in its best window. The overload's six windows had about 27, 24, 31, 29, 28 and 27 thousand, from counts kept in whole thousands. So the worst has 74%, and misses the 80%. The ten seconds from second 24 had 64%, because blocks stopped for 3 s. That stall is unexplained. Receipts were back at the load 48 s after the load fell to half the peak. A gateway reached 3.2 GB.

**A third of the dealers dead is beyond these machines at the peak.** Each sampled dealer sent 2.4 GB of spares, beside 0.3 GB of blocks. So [having dealers supply them](spares-from-dealers.md) moved the cost off the gateways and did not remove it. With 43 left, every batch and block also waits for the slowest machine. Which of the two binds was not separated.

**The siege still fails.** [Its cures](siege.md) cut the wait for a block from 6.7 s to about 2, and the two later runs differ from each other as much as from the first. In the second run receipts kept near the load until seven dealers were killed at second 25, so spares and failed turns are the next suspects.

**In a burst the batches are quick,** at 250 ms in all. The load began its slowest 1% of trades 1.6 s late, and the rest of the wait lies before the batch is cut. It was not traced.

**CPU a trade has not fallen.** Nodes and gateways took 4.61 and 4.37 ms, against 4.67 at cf89601, which had neither the cover nor trading by name. The chain of standbys took dealers' sending from 147 KB a trade to 35, and standbys now send the difference.

## The question of the fourth cluster, written before it

With 21 dealers dead, what binds: the spares' bytes in the tunnel, their writes, the pools that rebuild their columns, the machines that hold several dealers, or turns that fail?
One machine cannot say. Its disk and its network are not the VMs', and 192 nodes took two minutes just to start on the cores that were free. Fewer seats would not do either, since the number of requests for spares, and of dealers on the busiest machine, both depend on the 64.
This time every machine records its processes, its disk and its network each second, and every dealer gives a profile and the times of its stages.

## The question of the fifth cluster, written before it

The fourth showed that the machine with the most dealers binds, and that rounds of ordering time out beside it. With the slowest dealers spared all that others can do, and waits that follow them, what do `siege` and `dead_third` save, and what binds then?
The answer depends on the tunnel's cost and on how the draw crowds dealers onto machines, which one machine does not have. A few more machines are started than are needed, and those that lose most to their hosts in a 6 s test are given back at once.

## The question of the sixth cluster, written before it

In the fifth, cheaters switched the reserve off, the crowded machines' dealers then signed late, and everybody fetched their spares. Do second batches end that loop, so that `siege` keeps up? What does `dead_third` do under another draw, and where does `two_handovers` lose its time?
Only the grid has machines of unequal load at this rate.

## The question of the seventh cluster, written before it

In the sixth, the handover of `siege` set off call-ups that kept the crowded machines saturated, and the beat flapped up to 400 ms in `dead_third`. With both cured, which targets are met? Are the stalls of `twice_peak` gone with the new waits, and does `burst` fit in 3 s now that gateways delay fallbacks?
The load's own machines spoilt the sixth's `two_handovers`, so more of those are tried before the best are kept. None of these rates fits on one machine.

**One more question, written before its run on the same machines.** `siege` again missed its 2 s, beside machines that held three dealers. Would it meet that if each dealer had a machine, as on a real grid?
`--whole-pools` gives that, though a pool's own traffic then stays off the tunnel. It is another layout, so it cannot stand in for the grid's figure.

## Every run of those four clusters

They took 326 core-hours. No check found a violation. No read failed, except 28,477 in the first run. A `siege` on the fourth cluster was abandoned as it began.
The clusters differ in their processors, their other tenants and their draw, so a row cannot be compared with another cluster's. From the fifth on, 7 to 12 more machines were started, and those that lost most to their hosts were given back.

| Cluster | Code |
|---|---|
| Fourth | d155c83, with timers for the dealers' stages |
| Fifth | 1bf9a57: spares from the first signers, columns with the blocks, and waits that follow absent seats |
| Sixth | About ff0060c: second batches, and fallbacks |
| Seventh | About c96602a: later call-ups for a reserve that is behind, a steady beat, and turns at the gateway |

The last two were built just before their commits were rebased on others. *Crowding* is the live dealers on the two fullest machines, in the first committee. *Late* is the worst load machine's p99 of lateness, which counts in the wait.

| Cluster | Workload | Crowding | Saved | Median, ms | Worst p99, ms | Late, ms | Longest gap, ms | Settlement lag, ms | Build, ms | Acks | Block |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Fourth | [`dead_third`](reports/many-machines/fourth-dead-third.json) | 4, 4 | 58.5% | 30,305 | endless | 41,871 | 10,521 | 3,002 | 532 | 845 | 1,222 |
| Fifth | [`siege`](reports/many-machines/fifth-siege.json) | 4, 4 | all | 5,597 | 100,598 | 51,288 | 5,706 | 7,151 | 420 | 679 | 1,966 |
| Fifth | [`dead_third`](reports/many-machines/fifth-dead-third.json) | 3, 3 | all | 3,046 | 55,206 | 10,394 | 1,362 | 1,165 | 211 | 540 | 426 |
| Sixth | [`siege`](reports/many-machines/sixth-siege.json) | 3, 3 | all | 731 | 4,762 | 2,224 | 1,955 | 2,332 | 21 | 208 | 416 |
| Sixth | [`dead_third`](reports/many-machines/sixth-dead-third.json) | 2, 2 | all | 1,098 | 3,269 | 1,125 | 927 | 1,682 | 14 | 264 | 292 |
| Sixth | [`two_handovers`](reports/many-machines/sixth-two-handovers.json) | 3, 3 | all | 365 | 28,245 | 4,676 | 348 | 2,033 | 8 | 90 | 91 |
| Seventh | [`siege`](reports/many-machines/seventh-siege.json) | 3, 3 | all | 1,791 | 14,997 | 5,369 | 2,428 | 3,011 | 50 | 364 | 896 |
| Seventh | [`dead_third`](reports/many-machines/seventh-dead-third.json) | 3, 2 | all | 2,784 | 18,916 | 721 | 1,365 | 1,088 | 211 | 542 | 502 |
| Seventh | [`two_handovers`](reports/many-machines/seventh-two-handovers.json) | 3, 3 | all | 365 | 6,849 | 1,290 | 495 | 1,333 | 8 | 105 | 98 |
| Seventh | [`burst`](reports/many-machines/seventh-burst.json) | 3, 3 | all | 1,159 | 2,724 | 1,948 | 302 | 1,748 | 14 | 126 | 99 |
| Seventh | [`twice_peak`](reports/many-machines/seventh-twice-peak.json) | 3, 3 | all | 2,765 | 43,846 | 15,924 | 2,324 | 2,903 | 221 | 319 | 388 |
| Seventh | [`siege`](reports/many-machines/seventh-siege-whole-pools.json), whole pools | 1, 1 | all | 390 | 1,605 | 312 | 581 | 1,017 | 8 | 82 | 275 |

**`siege` and `dead_third` now save everything, and still miss their 2 s on this layout.** [The slowest dealers](slowest-dealer.md) has the causes.

**With one dealer a machine, `siege` met every limit,** in one run, on the machines that had just given 15 s. So what is left comes from dealers that share four cores with each other. That layout also keeps the standbys' traffic off the tunnel, and the two effects were not separated.

**`two_handovers` measured the load's machines, twice.** A batch's stages stayed near 200 ms in all, and ordering paused for 102 to 143 ms. The tail follows one load machine, which lost 15 to 32% of its CPU to its host and stayed behind after the first handover.
In the seventh cluster's second handover, with that machine less late, the p99 of single seconds was 1.0 to 1.7 s. So the 1 s is still missed, and the cause was not traced.

**`burst` met its limit on the p99,** and its slowest trade took 3.06 s, against the aim of all within 3 s.

**At twice the peak it saves about 35,000 a second,** which is 83% of the 42,246 in its best window. The worst 10 s had 67%. In that window one height took 2.3 s, over at least four rounds that timed out at a quarter of a second. So the stall is failed honest turns on saturated machines.

## The question of the eighth cluster, written before it

Gateways now give new calls only the CPU that batches leave, nodes can archive, and committees name the authority. Does `peak` still hold 1 s after all that, in one site and across three that are 40 ms apart?
`complaint_storm`, `slow_dealer` and `lockers` have never run at full size on this engine, and `dead_third` has not run with one dealer a machine. Both runs of `two_handovers` measured a load machine. No one machine carries these rates.

## The eighth cluster

It ran 88e613a, took 113 core-hours, and was given back after five of its ten runs, because its hosts had come to take half of several machines' CPU. No check found a violation, and no read failed.

| Workload | Saved | Median, ms | Worst p99, ms | Late, ms | Longest gap, ms | Settlement lag, ms | Most that a host took of a late load machine |
|---|---|---|---|---|---|---|---|
| [`peak`](reports/many-machines/eighth-peak.json) | all | 396 | 5,176 | 2,007 | 332 | 4,676 | 40% |
| [`complaint_storm`](reports/many-machines/eighth-complaint-storm.json) | all | 368 | 1,236 | 42 | 470 | 2,083 | 10% |
| [`slow_dealer`](reports/many-machines/eighth-slow-dealer.json) | all | 293 | **554** | 11 | 367 | 742 | |
| [`lockers`](reports/many-machines/eighth-lockers.json) | 98.0% | 5,169 | endless | 38,456 | 7,195 | 3,436 | 56% |
| `two_handovers` | No report: three load machines were not warm in time | | | | | | |

**`peak` measured two load machines,** which ran up to 4.3 s late until second 23. `slow_dealer`, at the same load five minutes later, is the better figure for this code.
Its check exited with 1 all the same: the machines named different proposers for the pause. One dealer of the 64 did stop answering for those 20 s.

**`lockers` found a loop in ordering,** which the late load machines do not explain. The liars began at second 15. The next three heights took 7, 15 and 12 rounds or more, at waits of 0.2 to 0.3 s.
From then on the least wait stood at 1 s, and a block came every 3 to 4 s, with some 50,000 trades. A batch's acks took 0.3 s, and its block 4 s.
The likely loop is this. A late block is large, a large block makes every honest step slow, the waits follow those steps, and so each liar's turn makes the next block later. With 21 lying, every step also needs the slowest machine, and two had lost half of their cores.
It was not reproduced on one machine, and the longest row of liars was not recorded. The cure to try is a round whose cost does not grow with its trades, as [the siege](slowest-dealer.md#what-is-left) also suggests.

## The question of the ninth cluster, written before it

The eighth left `peak`, `two_handovers`, three sites and `dead_third` with one dealer a machine unanswered. Does `lockers` fall into that loop on machines that keep their cores?

## The ninth cluster

It ran 3cab470, whose product differs from 88e613a's by one unused function, and took 113 core-hours. Every trade was saved, no check found a violation, and no read failed.

| Workload | Median, ms | Worst p99, ms | Late, ms | Longest gap, ms | Settlement lag, ms | Nodes' and gateways' µs a trade |
|---|---|---|---|---|---|---|
| [`peak`](reports/many-machines/ninth-peak.json) | 303 | **897** | 43 | 331 | 6,315 | 4,445 |
| [`two_handovers`](reports/many-machines/ninth-two-handovers.json) | 416 | 2,440 | 93 | 747 | 5,621 | 5,127 |
| [`lockers`](reports/many-machines/ninth-lockers.json) | 626 | **1,911** | 128 | 1,429 | 3,734 | 4,161 |
| [`dead_third`](reports/many-machines/ninth-dead-third-whole-pools.json), whole pools | 562 | **1,259** | 79 | 514 | 2,333 | 3,936 |
| [`peak`](reports/many-machines/ninth-peak-three-sites.json), three sites 40 ms apart | 622 | 1,745 | 99 | 291 | 1,635 | 3,819 |

**Settlement missed its 5 s twice.** Its machine lost 3.9 of its eight cores to the host during `peak`, on average. On the eighth cluster it was 0.7 s behind under the same load.

**`lockers` kept up here,** with little to spare. So the loop of the eighth needs slow machines to start it, and nothing ends it once it has begun.

**A handover is noticed at the load's machines.** Ordering paused for 85 and 140 ms, and a batch's stages stayed near 0.2 s in the second of the first closing. But the load began trades up to 1.5 s late then, on machines that hold 3,333 controllers each,
and 8,551 trades met `stale_epoch`. What those controllers were computing was not profiled. The second closing had a p99 of 1.3 s in its worst second.

**Across three sites the median doubles,** to 622 ms, so the aim of a p99 of 700 ms is out of reach for a trade that takes this many round trips. Hosts also took a quarter to a third of two late load machines.

## The question of the tenth cluster, written before it

Rounds are now cheaper for large blocks, slow proposers get short turns, and controllers do less at a closing. Each was shown only in simulation or on one machine.
Do they help at full size, or does a shorter wait fail honest turns on crowded machines? `siege`, `two_handovers` and `lockers` answer that while there is still time to take a change out.

## The tenth cluster

It ran 5cc50df, and took 83 core-hours. Every trade was saved, no check found a violation, and no read failed. Three machines had three dealers or more.

| Workload | Median, ms | Worst p99, ms | Late, ms | Longest gap, ms | Settlement lag, ms | Most that a host took of a late load machine |
|---|---|---|---|---|---|---|
| [`two_handovers`](reports/many-machines/tenth-two-handovers.json) | 341 | 52,032 | 4,419 | 402 | 1,416 | 43% |
| [`siege`](reports/many-machines/tenth-siege.json) | 886 | 3,888 | 326 | 1,327 | 1,692 | |
| [`lockers`](reports/many-machines/tenth-lockers.json) | 880 | 5,682 | 1,103 | 2,968 | 3,989 | 50% |

**The loop of the eighth cluster now ends.** When the lockers began, five of the next six heights took seven rounds or more, and the wait rose past 2 s. Half a minute later it was back under 0.5 s, with a median under 1 s in most seconds. So [the shorter turns](slow-rounds.md) stayed in.
Those first ten seconds alone have a p99 of 4 to 5 s, so `lockers` would have missed without its late load machine too.

**`two_handovers` measured one load machine, for the third time.** It had lost a third of its cores, fell behind during the notice, grew to 12 GB and never caught up. The other eleven were at most 0.56 s late at the closings, where the ninth cluster's were 1.5 s late.
A load machine stands in for 3,333 controllers, and is half busy in calm, so it has no room for both a notice and a greedy neighbour.

## The question of the eleventh cluster, written before it

What does each workload give on the final code of this version? Do archives lower the number, and do the same 64 machines hold 40,000 trades a second behind twelve gateways?
The controllers get 24 machines in place of 12, so that the figures are of the ledger and not of their stand-ins. The nodes' machines, the rates, the limits and the seeds stay as they were.

## The eleventh cluster

It ran 653d9eb, and took 351 core-hours, of which about 60 were wasted idle before the first run. Of 108 machines, the seven that lost most to their hosts were given back unused, and the next six large ones after the first run.
Every trade was saved, no check found a violation, and no read failed. These are all its runs, in order. In each but `burst`, some node's machine lost 43 to 60% of its CPU in its busiest window.

| Workload | Median, ms | Worst p99, ms | Slowest, ms | Late, ms | Longest gap, ms | Settlement lag, ms |
|---|---|---|---|---|---|---|
| [`peak` at 40,000 a second, twelve gateways](reports/many-machines/eleventh-forty-thousand.json) | 2,547 | 40,136 | 50,750 | 13,632 | 998 | 2,284 |
| [`peak`](reports/many-machines/eleventh-peak.json) | 291 | 755 | 1,848 | 16 | 172 | 679 |
| [`siege`](reports/many-machines/eleventh-siege.json) | 905 | 3,863 | 11,110 | 17 | 894 | 2,762 |
| [`two_handovers`](reports/many-machines/eleventh-two-handovers.json) | 427 | 1,764 | 2,912 | 17 | 522 | 1,400 |
| [`peak` with archives](reports/many-machines/eleventh-peak-archives.json) | 490 | 1,355 | 2,468 | 9 | 323 | 1,315 |
| [`dead_third`](reports/many-machines/eleventh-dead-third.json) | 2,694 | 37,201 | 44,405 | 77 | 1,545 | 4,270 |
| [`lockers`](reports/many-machines/eleventh-lockers.json) | 769 | 3,111 | 4,267 | 6 | 1,459 | 3,341 |
| [`complaint_storm`](reports/many-machines/eleventh-complaint-storm.json) | 409 | 1,831 | 3,024 | 20 | 322 | 1,683 |
| [`slow_dealer`](reports/many-machines/eleventh-slow-dealer.json) | 352 | 949 | 1,441 | 5 | 358 | 1,150 |
| [`burst`](reports/many-machines/eleventh-burst.json) | 1,259 | 4,061 | 8,552 | 401 | 330 | 1,940 |
| [`twice_peak`](reports/many-machines/eleventh-twice-peak.json) | 1,133 | 4,725 | 10,235 | 84 | 483 | 35,863 |
| [`peak` again](reports/many-machines/eleventh-peak-2.json) | 310 | 1,787 | 3,244 | 45 | 190 | 841 |

**`peak` met 1 s once of twice.** The second run's tail is seconds 4 to 16, when three load machines lost half of their cores and ran up to 2.1 s late. After second 20, the worst single second had a p99 of 1.04 s.
`complaint_storm` and `two_handovers` had such a spell too, but later seconds were over 1 s as well.

**Twice the peak no longer dips.** During that minute it saved 39,219 a second, and 35,127 in the worst 10 s, which is 84% of its best. The p99 was under 1 s within ten seconds of the end.
Settlement fell 36 s behind, and caught up 40 s after the overload. Gateways make reads yield to trades, which is the likely cause.

**Twelve gateways did worse than six.** They saved 35,400 a second, with a median of 2.5 s. That run had the six worst large machines as well, so it does not show that more gateways hurt. The aim of 40,000 within 1 s is missed on both.

**Archives lower the number.** Ten operators had volumes of 262,144 trades, a quarter of the default, so that five would be packed in the run. Each machine had its own folder for each operator, on its nodes' disk, so nearly every node wrote its own copy, as it would not to a shared bucket.
Standbys took 3.6 ms a trade, against 1.6, and the median rose from about 330 to 600 ms once the first volume was due. No volume was old enough to drop. The packing was not profiled.

**`dead_third` follows the slowest of the 43.** It saved 17,700 a second. The slowest dealer that was looked at sat alone on a machine that lost two of its four cores, but [a later reading](grid-tails.md) found four on one machine whose records were not fetched. That is worse than the seventh cluster's 19 s, and the two cannot be compared.

**`siege` is worst around its handover,** at 4 s. Before second 90, single seconds had a p99 of up to 2.5 s.

**A handover leaves the ledger slower for a while.** Ordering paused for 107 and 58 ms, but the median stayed above 0.5 s from the first closing to the end, against 0.33 before. [One machine](notice.md) shows the same. It was not traced.

**`burst` got worse:** its three bursts had a p99 of 1.9, 3.4 and 4.1 s, and 3,520 attempts were refused as `overloaded`. The seventh cluster's slowest trade took 3.1 s. The rules for refusals and detours changed in between, and are the first suspects.

**`lockers` missed with no late load machine.** The lab does not record the longest row of liars. The longest gap between blocks, 1.5 s, bounds what one cost.

## The question of the twelfth cluster, written before it

In `dead_third` the slowest dealer got 0.85 of a core, on a starved machine whose standbys took 0.48 more. Does the ledger keep up if standbys give way to a dealer on their machine, and do winners then still take their seats in time?
One machine has no host that starves a few dealers, and no tunnel. Each workload runs with and without that on the same machines, with profiles of the dealers.

## The twelfth cluster

It ran e425284 on 83 machines, none of them chosen, and took 84 core-hours. No check found a violation, and no read failed.

| Workload | Standbys | Saved | Median, ms | Worst p99, ms | Late, ms |
|---|---|---|---|---|---|
| [`dead_third`](reports/many-machines/twelfth-dead-third.json) | As they are | 86.7% | 7,402 | endless | 3,353 |
| [`dead_third`](reports/many-machines/twelfth-dead-third-nice.json) | Nice 10 | all | 3,321 | 50,824 | 3,038 |
| [`two_handovers`](reports/many-machines/twelfth-two-handovers-nice.json) | Nice 10 | all | 390 | 10,319 | 5,974 |
| [`two_handovers`](reports/many-machines/twelfth-two-handovers.json) | As they are | all | 409 | 1,482 | 215 |

**Both differences came from the hosts.** In `dead_third` one machine with two dealers set the pace. It lost 2.4 of its four cores in the first run and 1.3 in the second, and took in 57 MB for each second of CPU in both.
In the third run a load machine was late from the start. [Standbys' priority](standby-priority.md) has the verdict.

## The question of the thirteenth cluster, written before it

Proposers that time out are now passed over, a quiet gateway takes a burst, repairs and packing are paced, and a handover's notes go to fewer dealers. Each was shown in simulation or on one machine.
Do `lockers`, `burst`, `two_handovers` and `siege` gain at full size, while there is time to take a change out? Archives run with a shared bucket, as the guide sets them up, since a folder on each machine made every node write its own copy.

## The thirteenth cluster

It ran cc08dda, with 18 machines for the load, and took 129 core-hours. The six machines of 96 that lost most to their hosts were given back. The draw put four dealers on each of two machines.
Every trade was saved, no check found a violation, and no read failed. `siege` was given up, to spend its time on `lockers`.

| Workload | Median, ms | Worst p99, ms | Slowest, ms | Late, ms | Longest gap, ms |
|---|---|---|---|---|---|
| [`lockers`](reports/many-machines/thirteenth-lockers.json) | 5,945 | 18,660 | 24,288 | 289 | 9,175 |
| [`burst`](reports/many-machines/thirteenth-burst.json) | 1,154 | 3,126 | 3,164 | 957 | 323 |
| [`two_handovers`](reports/many-machines/thirteenth-two-handovers.json) | 402 | 1,025 | 1,481 | 6 | 466 |
| [`lockers`, on e425284](reports/many-machines/thirteenth-lockers-before.json) | 926 | 6,372 | 10,015 | 431 | 3,239 |
| [`lockers` again](reports/many-machines/thirteenth-lockers-2.json) | 2,935 | 8,913 | 11,669 | 154 | 6,652 |
| [`peak` with a shared bucket](reports/many-machines/thirteenth-peak-bucket.json) | 314 | 566 | 1,072 | 7 | 215 |

**Passing over proposers made `lockers` worse,** twice, on either side of a run without it. It had gained in the simulator.

**Archives in a shared bucket do not lower the number.** Ten operators had volumes of 262,144 trades. One Versity Gateway on an eight-core machine took 8.4 GB in 513 objects. No volume was old enough to drop.

**`burst` is back at the seventh cluster's figure,** with 24 refusals where the eleventh had 3,520. **`two_handovers`** fell from 1.5 to 1.8 s on other clusters to just over 1 s.

## The question of the fourteenth cluster, written before it

What does each workload give on the final code, without the bench for proposers? The members' one detour has never run with 40,000 of them, and settlement's way round a slow gateway only in simulation, so `twice_peak` matters most.
`dead_third`, `lockers` and `siege` also run with one dealer a machine, to tell the ledger's misses from those of four dealers on four cores.

## The fourteenth cluster

It ran the system of 4e1e733, with 18 machines for the load, and took 305 core-hours. Of 98 machines, the eight that lost most to their hosts were given back unused.
Every trade was saved, no check found a violation, and no read failed. These are all its runs, in order. *Row* is the longest row of faulty proposers' turns.

| Workload | Median, ms | Worst p99, ms | Slowest, ms | Late, ms | Longest gap, ms | Settlement lag, ms | Row |
|---|---|---|---|---|---|---|---|
| [`peak`](reports/many-machines/fourteenth-peak.json) | 267 | 499 | 971 | 6 | 166 | 1,635 |  |
| [`peak` with a shared bucket](reports/many-machines/fourteenth-peak-bucket.json) | 286 | 5,548 | 9,991 | 1,377 | 221 | 1,186 |  |
| [`twice_peak`](reports/many-machines/fourteenth-twice-peak.json) | 1,288 | 3,344 | 5,141 | 172 | 899 | 2,993 |  |
| [`siege`](reports/many-machines/fourteenth-siege.json) | 917 | 4,577 | 14,869 | 13 | 1,443 | 1,601 | 5 |
| [`two_handovers`](reports/many-machines/fourteenth-two-handovers.json) | 319 | 852 | 1,466 | 11 | 441 | 604 |  |
| [`burst`](reports/many-machines/fourteenth-burst.json) | 1,148 | 1,705 | 1,815 | 1,059 | 221 | 983 |  |
| [`complaint_storm`](reports/many-machines/fourteenth-complaint-storm.json) | 299 | 655 | 1,351 | 7 | 335 | 803 |  |
| [`slow_dealer`](reports/many-machines/fourteenth-slow-dealer.json) | 300 | 624 | 919 | 5 | 352 | 606 | 1 |
| [`lockers`](reports/many-machines/fourteenth-lockers.json) | 617 | 1,885 | 2,526 | 24 | 1,013 | 1,240 | 4 |
| [`dead_third`](reports/many-machines/fourteenth-dead-third.json) | 3,561 | 57,352 | 65,573 | 12,328 | 1,403 | 1,068 | 4 |
| [`peak` again](reports/many-machines/fourteenth-peak-2.json) | 280 | 740 | 1,264 | 4 | 166 | 1,904 |  |
| [`siege`, whole pools](reports/many-machines/fourteenth-siege-whole-pools.json) | 364 | 1,449 | 4,926 | 6 | 554 | 1,198 | 4 |
| [`dead_third`, whole pools](reports/many-machines/fourteenth-dead-third-whole-pools.json) | 543 | 1,255 | 1,504 | 5 | 546 | 702 | 5 |
| [`lockers`, whole pools](reports/many-machines/fourteenth-lockers-whole-pools.json) | 406 | 1,274 | 1,543 | 12 | 1,007 | 720 | 4 |

**These machines were better than the eleventh cluster's,** so not every gain is the code's. Ordering has not changed since, and `lockers` went from 3.1 to 1.9 s. The same ordering gave 6.4 s on the thirteenth.

**The run with a bucket measured one load machine.** That lost 57% of its CPU, and began trades up to 5.2 s late from second 3 to second 28. The first volume was not due until second 18.
Afterwards, of every fourth second, the worst had a p99 of 554 ms. Archives added 0.27 ms a trade to the standbys and 0.05 to the dealers, and the bucket took 8.4 GB.

**At twice the peak it saved 39,320 a second,** and settlement stayed within 3 s. The very first 10 s of the overload had 33,086, which is 75% of the best window's 43,937, while the trades in flight grew. The worst later 10 s had 35,258, or 80%.
The p99 was under 1 s a second after the end. The members' new detour did no harm here, but no trade was refused, so it was hardly tried. `dead_third` tried it more.

**`siege` is worst from second 30 to 90,** while its dealers are dead or slow, and no longer after its handover. Spares then take the dealers 0.1 to 0.2 s a batch.

**`dead_third` saved 14,600 a second.** The 35 live dealers whose records we have acknowledged within 162 ms on average, and gateways waited 1.1 s, so it followed one of the other eight.

**With one dealer a machine, all three met 2 s,** on the same machines. So what `siege` and `dead_third` lack is CPU where dealers share four cores. That layout also keeps the standbys' traffic off the tunnel.

## The question of the fifteenth cluster, written before it

A member now asks for no further proof while one is overdue, and settlement's calls take no turn at a gateway. Both are on every trade's path, and neither has met 40,000 clients.
Does `twice_peak` keep 80% in its first 10 s, and do `peak` and the fault workloads lose nothing? The last run with a bucket measured a starved load machine, so it is repeated.

## The fifteenth cluster

It ran daceb98, laid out as the fourteenth, and took 193 core-hours. **Its processors had no AVX-512,** and dealers and clients took twice the CPU for a trade. No check found a violation, and no read failed. These are all its finished runs, in order.

| Workload | Saved | Median, ms | Worst p99, ms | Late, ms | Settlement lag, ms | Dealers' and clients' µs a trade |
|---|---|---|---|---|---|---|
| [`peak`](reports/many-machines/fifteenth-peak.json) | all | 668 | 1,385 | 91 | 1,136 | 3,184 and 4,095 |
| [`twice_peak`](reports/many-machines/fifteenth-twice-peak.json) | 96.7% | 4,835 | endless | 87,437 | 4,418 | 3,380 and 3,753 |
| [`peak` with a shared bucket](reports/many-machines/fifteenth-peak-bucket.json) | all | 711 | 1,606 | 46 | 7,392 | 3,313 and 4,142 |
| [`siege`](reports/many-machines/fifteenth-siege.json) | 94.1% | 4,002 | endless | 64,398 | 3,774 | 4,329 and 4,838 |
| [`peak`, on 4e1e733](reports/many-machines/fifteenth-peak-before.json) | all | 640 | 10,173 | 4,924 | 1,342 | 3,161 and 4,091 |
| [`peak` again](reports/many-machines/fifteenth-peak-2.json) | all | 649 | 9,612 | 6,357 | 1,665 | 3,181 and 4,079 |

**The doubled cost is the machines', and not the code's.** 4e1e733 took 1,703 and 1,969 µs on the fourteenth cluster, and here the same as daceb98, within 1%. In that pair, hosts took 29 to 40% of some load machines, which explains both p99s; so the pair could hide a small change in the tail.

**Without AVX-512 this grid is too small for its peak.** Its best 10 s had 25,607 trades a second, so `peak` uses about 80% of it. Twice the peak did not collapse it, but the busiest members' backlog outlasted the run. `siege` saved 14,349 a second.

**The question is only half answered.** `twice_peak` and `siege` have no run of the old build here, and the first 10 s of the overload were not worked out. The other fault workloads were dropped, since they would have measured the processors. Settlement's 7.4 s with a bucket was not traced.
The cluster's start named the missing instructions, and it should have been given back then.

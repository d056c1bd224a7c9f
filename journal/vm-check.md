# Checking node keys and recovery on separate machines

Node keys, the signing record, the scrub and the mending of damaged disks were all new, and had met only a simulated loss of power. Someone who wrote none of them ran them on VMs.
[verification.md](../docs/verification.md#the-latest-check) has the result. These are all the runs. Each was played once, and they took 85 core-hours.

## Two ledgers under one timetable (803cff0)

Bit flips cannot share a run with the lab's audit of disks, whose copies are hard links to the very files that are damaged. So two ledgers ran side by side, each with 128 nodes on 16 four-core VMs,
four gateways, and 2,000 trades a second of `siege`'s mix for 160 s. A node's key file was on the disk that loses power. Logs were kept off it, so that no alarm could vanish.

| Second | Both ledgers | `liars` alone | `rot` alone |
|---|---|---|---|
| 2 | | 11 dealers and two gateways lie from here on | |
| 16 | A handover, in which two incoming dealers are rolled back and two outgoing ones wiped | | |
| 26, 61, 110 | | | A bit flips in a file of most nodes: 290 in all, in eight kinds of file |
| 30 | | | A dealer's key file is deleted, and it is reset at 38 |
| 48 | A handover. 16 nodes are frozen in it, and lose power at 55 | | |
| 66 | A handover, with 16 nodes paused from 64 to 75 | | |
| 84 | A handover, with the nodes split evenly from 85 to 93 | | |
| 103 | 32 nodes lose power | | |
| 118 | A handover. All nodes are frozen in it. They and the gateways lose power at 126, until 130 | Frozen as re-sharing begins | Frozen as the winners rekey |
| 142 | A handover | | |

A VM left an unsynced write before each loss of power, and all 52 vanished. The limits were those of the earlier checks, but the script that applies them was written after the runs.
It was not rehearsed on one machine, which was too busy.

**Both runs failed as first judged,** for two reasons.

1. **`sealed log` broke off, on 152 of 245 honest nodes.** Their outputs differed, which looked like a fork. Run again, the failures had exit code 1 and `no link: EOF`. The check asks 64 nodes at once, each command
   now surveys every node, and a node keeps 32 links with strangers. So the commands displaced each other, and a walk gave up at its first lost link. `sealed audit` shares that code.
   Asking fewer at once would have hidden it, and any other limit on strangers can be reached too. A walk now asks again for up to 5 s. The checker wrote that fix.
   With it, the same nodes, asked 64 at once, all gave one order. A flood of strangers that lasts can still stop a walk.
2. **The lab reported 20 million exposed secrets in `liars`.** A late winner has no storage or delivery key, and the lab searched for those zeros. The lab's own author had
   already made it skip zeros, in a later commit. With that one line, the same evidence has no violation.

Two things were noticed and left. After the blackout, two undamaged nodes warned that they `wrote secrets files again`, most likely because the power failed between a file and its twin.
And 20 nodes in `rot` logged that `the disk cannot read some records`, though bits were only flipped. The runbook sends an operator to the disk's cable for that.

## 600 nodes through two handovers (ec6e5c1)

The set-up is that of [performance.md](../docs/performance.md). A slip in our script started 24 of the 64 VMs about half a minute late, before the founding could begin. The load came after all were ready.

| | Before node keys, 5be602e | [Now](../docs/reports/many-machines/handovers-600-3.json) |
|---|---|---|
| Pause at each handover | 206 and 178 ms | 271 and 216 ms |
| p50, and the worst window's p99 | 316 and 2,211 ms | 277 and 874 ms |
| CPU a trade: dealers, standbys, gateways, clients | 2,584, 2,318, 853 and 1,141 µs | 2,473, 2,655, 824 and 1,179 µs |
| Settlement's lag | 910 ms | 856 ms |
| Half of the nodes have rekeyed, after the closing block | | 7.8 and 7.9 s |
| All 600 have | | 34.7 and 35.9 s |

These are single runs on different VMs, so neither the better p99 nor the standbys' 15% more CPU can be put down to the code. [rekeys](../docs/reports/verification/rekeys/main.go) takes the last two rows from the blocks.
The handovers were 27 s apart, so the second began before the last rekeys of the first were in. We did not find out why the slowest took over two of the 15 s periods at which a node picks a dealer.

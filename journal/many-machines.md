# 20,000 a second on separate machines

The first set-up had shared clients, and one seat's whole pool on each machine: 64 four-core VMs for the nodes, and eight-core ones for six gateways, the load and settlement.
They share hosts with strangers, and their traffic goes through tunnels that use their own cores. [earlier-figures.md](earlier-figures.md#every-run) lists every run, with its report.

The plain peak held at the first try (9c3c074, p99 of 813 ms), with each dealer using under one core. So did 600 nodes through two handovers. All the trouble
was under attack, and none of it had shown on one machine at a twentieth of the rate.

## `siege` collapsed, twice

It is the only workload with cheaters, liars, failed dealers and reads of old trades all at once. With 600 nodes:

| Commit | Saved of 2,312,740 | Longest gap | Largest dealer | What the profile showed |
|---|---|---|---|---|
| d1b9256 | 444,437 | 71 s | 4.6 GB | A dealer spent 79% of its time on look-ups and reads, most of it decoding and re-encoding whole blocks. |
| 1433b24 | Stopped by hand: a fifth of the rate by second 60 | | about 1 GB | On the machines of failed dealers, all nine standbys were busy at once. |
| 51c027f with af472cc | All; worst p99 5.2 s, at the handover | 1.3 s | 722 MB | |

**The first collapse.** A cheater's trade is accepted late or never, so a batch needed 3.5 certificates on average, each swollen with bitmaps of refusals. Blocks filled to their limit
of 256 KB. A read of an old trade loaded its whole block, at 22 dealers, to find one entry. Dealers slowed, so gateways hedged, and a slow look-up went to all 64. That load
outlived its cause: saving never came back while the load ran.

We had thought of a block as a few kilobytes, and of a read as one multiplication. Three changes followed:

- The store indexes each entry's allotment of positions, about 90 bytes, and a read never touches the block.
- A gateway waits 50 ms, not 20, for the acks that would spare it a second certificate. With the faults still on, one gateway then made 756 certificates for 577 batches.
- Reads yield to trades, and hedging follows the usual delay ([admission.md](admission.md)).

**The second.** A seat's standbys get their columns from its dealer. If that is dead, slow or lying, the column is rebuilt from 22 others. We had staggered the standbys by 400 ms so that
the first would rebuild and the rest copy. That works only while the first keeps up. Once it lagged, all nine rebuilt: by arithmetic 21 seats × 9 × 22 × 2 MB/s, or 8 GB/s, against
0.7 GB/s of trades.

| Option | Verdict |
|---|---|
| A longer stagger | Not built: it is the same bet on timing, lost later. |
| Gateways send a failed dealer's column to a standby | Not built: it costs the least, but cannot help with a dealer that acknowledges and then withholds. |
| **The batch's ID names one standby to rebuild it, and the others call it and wait** | Built. The waiting is the back-pressure, and the work spreads over the pool. |

With 128 nodes, `siege` then gave 4,760, 3,476 and 1,140 ms, at 98ac3ce, 05772c8 and d4d9393. The first two misses began before the first fault, so we cannot credit the last figure to any change.

## Smaller things

- **Memory followed bursts.** With GOGC at 300, a dealer reached 805 MB and a gateway 2.2 GB around handovers, though a heap profile showed about 30 MB live in a node. Garbage is now capped in
  bytes (d1b9256): 96 MB for a node, 384 for a gateway (256 since d06abd7). In the next runs with 64 nodes the peaks were 181 to 244 MB and under 900 MB.
- **Settlement fell 10 s behind in the storm** while using 1.3 of its 8 cores. An entry with a cheater's trade takes several round trips, and only 64 entries were in hand. With 256,
  bounded in bytes (106fe18), the lag was 0.7 s.
- **Settlement lagged by 5 or 6 s, again and again,** after we replaced some VMs. We took it for a regression, but the gateways' counters showed every abandoned call at one of the six, a new one. The SDK gave
  a gateway that answers other calls 5 s before it tried another, and a stream waits behind each entry. An entry now gets 2 s (d4d9393), and on the same machines the lag was 2.7 s.
- **Two misses were probably the load's own.** In `slow_dealer`'s first run the load began on trades up to 4.5 s late, with its five machines 60 to 70% busy and losing up to 12% to their hosts. We went to eight.
  The next run's spike came before its first fault, on VMs of which four stopped answering minutes later. Neither cause is proved, and both runs are reported. [spells.md](spells.md) takes this further.

## The ceiling

With 18 gateways and 24 load machines, and dealers pinned to 2, 4 and 8 cores (05772c8), 30,000 a second held on 2 cores, and 50,000 just missed on 4. Beyond that, ordering
stopped for seconds at a time, and more cores did not help.

We first blamed the hosts' disks. The kernel's counters ruled that out: no dealer had waited for its disk for more than 11 s in seven minutes. The profiles showed something of ours. In
the runs that broke, up to a fifth of a dealer's time went to index look-ups while it composed blocks, which is the one step that is not parallel. IDs are kept in memory by birth, in buckets
of 8 s, and a bucket was dropped two checkpoints after it began. A checkpoint comes every 262,144 trades. So past 33,000 a second a bucket could be dropped while its trades were still coming, and each
of those then cost a search on disk. A stall made that worse, since waiting trades keep their birth.

A bucket now stays while it is growing (5af7e85). We could not repeat the search on that commit, so whether this was the whole cause is not known. Some of those VMs also lost over a core to their hosts.

## 100,000 a second

With the beat, frames and the new rules of ordering (f420614), the whole of `peak` held at five times its rate at the first try: p50 238 ms, worst p99 718, and no gap in saving over 148 ms.
It had 64 dealers, 20 gateways and 24 load machines, all of eight cores. The stalls above did not return. Such a run costs about 150 core-hours, so we made one, and did not look for the rate that breaks.

| Process | Cores used | Its profile |
|---|---|---|
| A dealer | 1.5 | Opening deliveries 49%, system calls 12%, reads 7% |
| A gateway | 1.7 | Members' tokens 19%, TLS writes 13%, checking splits 8% |
| Settlement | 6.1 | Opening shares 80%, of which two thirds is making the split again to check it |

A batch held 518 trades, and spent 15 ms being built, 52 waiting for acks and 99 waiting for its block, on average. That is no longer than at a fifth of the rate on smaller machines.
Three gateways ended with a stretched beat, and probably set the p99. Their trades took 314 to 423 ms on average, against about 215 at most others, and the slowest of them had lost 42% of its CPU to its host.

**The one limit that we met is settlement,** which one process follows at 45,000 trades a second. It ended 75 s behind, and rebuilt every trade.
By arithmetic, 200,000 a second needs twice the gateways, and settlement split over five machines. Dealers' VMs would be about 70% busy, and a block would hold 40 of its 256 certificates.
A gateway remembers 2¹⁸ trades, which would then be 1.3 s, so most reads would go singly. We expect trouble there first, and none of this has been run.

## A real grid

The runs above flatter in two ways: 40,000 controllers shared a few connections, and a seat's standbys sat beside their dealer, so their traffic never crossed the network.
The grid has neither favour. Its dealers send 129 KB a trade, where those with no standbys send 5.

### The first runs

The first (7122334) had p50 601 ms and a worst p99 of 1,364, because [the beat stuck at 400 ms](beat.md#the-rule-that-replaced-it). Six runs of 30 s then tried options, in a scratch build with the rule of "Stretch the beat only for a delay…".
Times are in ms, and the stages are ranges of the gateways' means.

| Trial | Option | p50 | Worst p99 | Acks | Block |
|---|---|---|---|---|---|
| a, c | None. Building took 9 to 18 | 394, 329 | 1,010, 917 | 93–158 | 125–149 |
| b | Batches cut at 180 trades, and the page cache dropped behind the log | 357 | 827 | 72–80 | 188 |
| d | The beat fixed at 100 ms, and shorter waits for a block | 327 | 1,016 | 104–118 | 154–159 |
| e | As d, with cubic in place of BBR | 314 | 832 | no change | no change |
| f | As d, with no reserve | 404 | 1,301 | | 218–233 |

None of these options was kept. Only f differs from the rest by more than a and c, which are the same build, differ from each other, and hosts took up to 44% of some VMs' CPU.
Under load a round trip took 2.7 ms (p99 16 to 26), a VM sent at most 6.3 Gbit/s, and a dealer's commit took 12 ms.
**We had been tuning around a fault of the lab.** It counted standbys as dealers when it shared out a machine's cores, so in all seven runs a dealer had two threads and opened a beat's six batches in turn. 4eb2cae cured that.

### The peak

The stages are means over all gateways, from `sealed_gateway_stage_seconds`.

| Run | Commit | p50 | Worst p99 | Median second's p99 | Build, acks, block | Beats at the end |
|---|---|---|---|---|---|---|
| One site | cf89601 | 231 | 818 | 338 | 10, 69, 89 | all 100 |
| One site, a gateway killed | cf89601 | 216 | 539 | 304 | 10, 63, 76 | all 100 |
| Three sites | cf89601 | 375 | 1,006 | 854 | 12, 102, 174 | one at 400 |
| Three sites | 3dd8c11 | 437 | 1,025 | 712 | 12, 125, 202 | one at 400, two at 200 |

The targets were 300 ms in one site and 500 in three, and both are missed. The worst p99 is also higher than the 654 ms of 55a26c1 with shared clients and whole pools, and we did not run that code on this grid.

- **The mean is too near the target.** The stages and the wait for a beat come to 218 ms in one site, so even a quiet second's p99 is about 300.
- **Spells set the worst window.** In all four runs they came near seconds 27, 40, 53 and 65. A node makes a checkpoint every 262,144 trades, which is every 13 s, and all 600 do so at the same block. We suspect that, and have not tested it. Staggering them is the first thing to try.
- **Gateways stretch their beat on machines that are under half busy.** In the first run across sites, the one that did so had lost 41% of its CPU to its host, and the p99 doubled from second 37 on. We took that for the whole cause, and left stolen time out of the measure (3dd8c11).
  The second run was no better. Its hosts were busier, and the three gateways that stretched were the three that had lost 18 to 24%. So the rule still stretches where CPU is stolen, and we doubt that a longer beat helps there.
- **CPU is 4.67 ms a trade, against a target of 2.5.** Each of 536 standbys spends only 3.8 µs, half of it to check and keep what it fetches, but together that is 2.02 ms. Dealers take 2.05, and 41% of the one that we profiled went on opening deliveries.
  With no standbys and five times the rate, dealers and gateways take 1.82 ms.

### Three fault workloads miss their limits

Each ran once, and we changed nothing in them. No run broke a promise of safety or halted. None of the three is cured.

| Run | p50, worst p99 | Longest gap | Acks, block | Attempts turned away as overloaded | A gateway's open files, MB |
|---|---|---|---|---|---|
| `peak`, to compare | 231, 818 | 514 | 69, 89 | 0 | 9,621, 778 |
| `two_handovers` (3dd8c11) | 929, 5,252 | 2,335 | 284, 447 | 172,942 | 19,707, 1,707 |
| `lockers` (cf89601) | 1,666, 6,458 | 2,678 | 229, 848 | 465,234 | 19,720, 1,565 |
| `siege` (cf89601) | 4,382, never | 4,208 | 519, 1,716 | 3,209,822 | 19,858, 1,757 |

**They share one shape.** A delay makes real clients send again through other gateways, which shared clients did over connections that they already had. In each run a gateway came close to its limit of 20,000 open files.
The one that we profiled went from 1.8 cores to between 2.6 and 5.0, with 27 to 38% of that in the garbage collector, and 15% in TLS handshakes under `siege`. The dealers that we profiled used 0.4 to 1.1 cores.
We think that this feedback is what keeps the waits long, but no run isolates it. More gateways, and clients that open fewer connections to a slow ledger, are what we would try first.

- **`two_handovers`** is worse than it was: it gave 874 and 1,320 ms with shared clients and whole pools. Each pause was 1.2 to 1.3 s, and the median took about 20 s to come down after the first. It also reads old trades, and its median reached 500 ms before any handover.
- **`lockers`** passes on one machine at a low rate. Here the five dealers that we sampled ended with their timeouts doubled twice, so a liar's turn cost four times as much.
  Beside 21 lockers every honest vote is needed, and the busiest VMs were over 80% busy, so honest rounds probably ran out of time. We kept no log of rounds.
- **`siege`** was overloaded from second 11, before its first fault at 20, so cheaters and reads of old trades were enough. A batch needed 2.2 certificates. It saved about 20,000 a second at best, never cleared its backlog, and left 70,039 of 2,312,740 trades unanswered.
  Settlement ended 113 s behind. With shared clients, earlier code saved them all, at a p99 of 10 s.

`complaint_storm` and `burst` were not run on the grid.

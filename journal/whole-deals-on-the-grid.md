# Whole deals on the grid

## The question of the first cluster, written before it

Whole deals have run only on one machine, where [clients take half of the cores](whole-deals-with-a-push.md), and so at a tenth of the target at most. One machine cannot hold 200,000 real clients, whose memory alone is over 100 GB, nor 600 nodes' writes at that rate.
So only the grid can say where the time of `crest` goes at its full size, and which role binds first: the members, a gateway, the dealers, or an office that must take in every deal and serve 50,000 watchers.

The smallest cluster that answers this has 600 nodes in whole pools on 64 four-core VMs, 20 gateways of four cores, four offices of eight, 32 eight-core VMs for the clients, and one for settlement and the check.
The steps were rehearsed on one machine, with four dealers.

## The first cluster

It ran b3950f31 on 121 machines with IFMA, none of them chosen, and took 201 core-hours. **Its hosts were the noisiest yet:** in its worst 10 s the median machine lost 23% of its cores, and an eighth of them lost half or more.
Traffic goes through a tunnel that took about 0.6 cores of a pool's machine, 0.9 of a gateway's and 1.8 of an office's. These are all its runs.

| Run | What happened |
|---|---|
| `crest` | 1,286,527 trades were saved of 1,307,530. The offices fell minutes behind, and the load was ended while its members still waited to hear. So there is no report. |
| `crest` without hearing, first try | No trade was sent. I had restarted each machine by itself, so new nodes met old ones with the same keys. Stop all machines before starting any. |
| [`crest` without hearing](reports/many-machines/sixteenth-crest-unheard.json) | All 1,301,154 deals were saved, with no violation and no failed read. The offices ran, and had no watchers. **The median was 1.4 s, and the worst p99 24 s.** |

### Where the time went

The limit for a receipt is about **210 ms**. It takes two trips of 25 ms between the member and its gateway, nine of 15 ms between sites, half of the shortest beat, and some 10 ms of arithmetic and syncs.
The limit for the whole load is its own 70 s, and the last receipt came after 85. All figures below are of the run without hearing, at full size.

| A deal's steps, in ms | Typical | 90% | 99% | Among the slowest 1% | Limit |
|---|---|---|---|---|---|
| The load is late | 1 | 34 | 15,746 | 15,190 | 0 |
| The members sign and split | 2 | 27 | 1,865 | 324 | 1 |
| From the first call to the last | 0 | 1,207 | 5,283 | 2,373 | 0 |
| From the last call to the receipt | 1,211 | 3,401 | 7,113 | 5,235 | 210 |

| A batch's phases, as means in ms | Half of the gateways | 90% | The last | Limit |
|---|---|---|---|---|
| From its beat until it is sent | 305 | 464 | 1,095 | 2 |
| From then until a quorum has signed | 185 | 223 | 359 | 35 |
| From its sending until a quorum has acknowledged | 513 | 599 | 864 | 65 |
| From then to its block | 393 | 445 | 478 | 80 |

| Percent of a machine's cores | Computing | In the kernel, mostly sending | On disk | Taken by the host | Waiting for others |
|---|---|---|---|---|---|
| A pool: the median machine | 41 | 29 | 2 | 5 | 23 |
| at 90% | 20 | 19 | 2 | 50 | 9 |
| the last | 21 | 19 | 0 | 58 | 3 |
| A gateway: the median | 28 | 27 | 0 | 14 | 31 |
| at 90% | 13 | 13 | 0 | 56 | 18 |
| the last | 24 | 22 | 0 | 37 | 18 |
| An office: the median | 50 | 11 | 0 | 11 | 29 |
| The clients: the median | 28 | 12 | 0 | 13 | 48 |
| at 90% | 28 | 15 | 0 | 30 | 28 |
| the last | 23 | 16 | 0 | 52 | 9 |

Machines are ranked by how little they waited. A deal took 4.5 ms of CPU in the dealers, 3.3 in the standbys, 1.6 in the gateways, 0.3 in each office and 5.1 in the clients.

**The last ones were last because of their hosts.** One machine of the load lost half of its cores, ran up to 21 s late, and had 99% of the slowest 1%. The least idle pools and gateways are likewise those that lost most, and they did no more work than the others.

**The typical deal is six times over its limit, and that is ours.** It took 0.7 to 1 s even in the first seconds, at under half of the rate, so the machines mostly waited for each other.

- A gateway cut about 275 batches in the run, so its beat was near the longest, 400 ms, for most of it.
- Some dealers are always slow on such hosts. So a healthy dealer fetched spares for 92% of its batches, which took it 77 ms each time. The detour was the ordinary path.
- After the handover the median rose from 1.2 s to between 2.3 and 4, and stayed there. Members were refused 97,000 times for the old committee and 131,000 times as overloaded, and a third of their CPU went to getting ready for the new one.

**The office binds hearing.** With no watchers it took in about 13,000 deals a second on 4.5 cores, of which 63% went to reading and checking trades and 15% to SQLite.
With 50,000 watchers it fell to about 3,300. Once it was behind, its watchers left for other offices, which were as far behind, and a third of its time went to their handshakes and to the collector.

## The question of the second cluster, written before it

Since the first, members leave a slow office only from a budget, an office hedges its reads and commits three times as fast, the reserve shrinks while acks straggle, the beat is shorter beside many gateways, receipts are short, and members leave a silent gateway at once.
Each was shown in simulation or at 16 dealers, because 64 did not fit on the one machine. Does the office now keep up beside its watchers, what is left of the median, and what does a lost site cost at full size?
The layout is the same. A few more machines are borrowed at first, and those that do least work in an 8 s trial are given back.

## The second cluster

It ran 7f6cb7b0 and took 215 core-hours. Of 142 machines, the 21 that lost most to their hosts in the trial were given back, so **these hosts were chosen, and better than the first cluster's.** The median machine still lost 11% in its worst 10 s of `crest`, and five lost half.
There was no control on the same machines, so what is better than before is partly the hosts'. These are all its runs. Neither had a violation or a failed read, and **both missed their limits.**

| Run | Saved | Median, ms | Worst p99, ms | The load's p99 of lateness, ms | Heard: median and worst p99 | Calls for a deal |
|---|---|---|---|---|---|---|
| [`crest`](reports/many-machines/seventeenth-crest.json) | All 1,301,154 | 1,114 | **4,915** | 2,196 | 17 s and **86 s** | 1.28 |
| [`site_outage`](reports/many-machines/seventeenth-site-outage.json) | **1,663,287 of 1,700,706** | 3,228 | **Endless** | 30,838 | 41 s and **endless** | 1.69 |

### Where the time of `crest` went

The load took 70 s, and the last receipt came after 73. The last deal was heard over a minute later.

| A deal's steps, in ms | Typical | 90% | 99% | Among the slowest 1% | Limit |
|---|---|---|---|---|---|
| The load is late | 1 | 4 | 2,196 | 1,888 | 0 |
| The members sign and split | 2 | 6 | 118 | 67 | 1 |
| From the first call to the last | 0 | 563 | 1,839 | 1,097 | 0 |
| From the last call until its block is proposed | 779 | 1,346 | 1,800 | 859 | 120 |
| From then to the receipt | 242 | 416 | 682 | 662 | 90 |
| From then until it is heard | 15,854 | 59,509 | 84,756 | 24,164 | 160 |

The limit for hearing adds the office's read through a gateway, which is two round trips between sites, and its commit.

| A batch's phases, as means in ms | Half of the gateways | 90% | The last | Limit |
|---|---|---|---|---|
| From its beat until it is sent | 15 | 30 | 394 | 2 |
| From then until a quorum has signed | 211 | 222 | 509 | 35 |
| From its sending until a quorum has acknowledged | 501 | 528 | 1,104 | 65 |
| From then to its block | 367 | 384 | 645 | 80 |

| Percent of a machine's cores | Computing | In the kernel, mostly sending | On disk | Taken by the host | Waiting for others |
|---|---|---|---|---|---|
| A pool: the median machine | 40 | 33 | 2 | 6 | 20 |
| at 90% | 32 | 26 | 1 | 28 | 13 |
| the last | 36 | 27 | 0 | 34 | 3 |
| A gateway: the median | 27 | 29 | 0 | 9 | 35 |
| at 90% | 31 | 30 | 0 | 10 | 29 |
| the last | 12 | 13 | 0 | 66 | 10 |
| An office: the median | 58 | 19 | 0 | 7 | 16 |
| the last | 32 | 14 | 0 | 44 | 10 |
| The clients: the median | 29 | 13 | 0 | 9 | 50 |
| at 90% | 25 | 14 | 0 | 28 | 34 |
| the last | 31 | 15 | 0 | 35 | 18 |

A deal took 4.6 ms of CPU in the dealers, 3.1 in the standbys, 1.4 in the gateways, 0.3 in each office and 5.9 in the clients. That is **9.5 ms** for the nodes, the gateways and one office, against a target of 3.

- **Batches no longer wait to be sent,** at 15 ms where it was 305, and refusals as overloaded fell from 131,000 to 1,200. The three phases at the dealers did not move. They are the same at nearly every gateway, so they are not one machine's fault: see [what a batch waits for](what-a-batch-waits-for.md).
- **The tail is the load's.** Half of the slowest 1% came from one late machine, and a fifth from the one that holds the busiest member, who makes 1,600 deals a second.
- **The handover costs about 18 s of a median of 1.7 s.** Ordering paused for 582 ms, and 87,000 members were each refused once.
- **The watchers now stay,** and an office on a good host held about 18,000 deals a second beside 50,000 of them. So it slowly fell behind, by 6 s at the end. The one that lost 44% of its cores held about 8,000, and set the p99. The other two were not sampled, so the median of 17 s is not explained.

### A lost site

| Seconds | What happened | Median, ms | p99 |
|---|---|---|---|
| 0 to 19 | Before the cut | 600 to 850 | 1 s at first, and up to 10 s once some of the load was late |
| 20 to 55 | One site of four is cut off | 2,000 to 3,500 | 8 to 12 s, and then over 50 s |
| 55 to 90 | It has returned | 1,800, rising to 11,000 | Endless |

**The return costs more than the loss.** Blocks came up to 3.6 s apart, and saving came in bursts until the load ended. While the site was away the ledger saved 18,900 a second, and in the next 35 s only 13,500. During the run a healthy dealer spent 200 ms on each batch's spares.
Dealers sent 217 KB for a deal, against 94 in `crest`. One gateway came to its limit of open files, and the largest took 2.5 GB, against a limit of 2.

All of the slowest 1% of the saved deals came from the process with the busiest member, which ran up to 37 s late. The 37,419 unsaved deals got no answer within the drain, and are probably that member's too, though I did not look.
The lost office's watchers heard again after 183 s, against 75, since the other three offices were behind already.

## The same changes on one machine

7510a8f8, from before the first cluster, and 095dd944 ran in turn, three times each, on an idle machine of 32 EPYC cores without IFMA. They had 64 dealers and 4,000 real clients. Every deal was saved and heard, with no violation.
The runs do not separate the changes, whose own gains are in their own entries.

| Load | Build | Worst p99 to the receipt, ms | To hearing, ms | From the block to hearing, ms | Calls for a deal | Clients' µs | Dealers' µs |
|---|---|---|---|---|---|---|---|
| `deals` at 2,000 a second | Before | 7,173, 1,118, 953 | 8,612, 1,911, 1,558 | 5,716, 927, 715 | 1.107, 1.046, 1.039 | 7,159 to 7,735 | 5,369 to 6,268 |
| | After | 392, 573, 390 | 609, 808, 634 | 298, 343, 316 | 1.004, 1.012, 1.004 | 5,123 to 5,186 | 6,227 to 6,478 |
| `crest` at 3%, on 128 nodes | Before | 2,061, 1,533, 1,573 | 2,608, 1,957, 2,045 | 972, 853, 836 | 1.19 to 1.20 | 10,151 to 10,278 | 24,149 to 25,039 |
| | After | **1,219, 1,659, 1,516** | 1,627, **2,106, 2,018** | 645, 700, 693 | 1.11 | 6,996 to 7,270 | 25,801 to 27,476 |

So 2,000 a second now holds with room, and `crest` still misses its 1 s in every run. The dealers take more CPU, probably because they make more blocks with what the clients have left them.

`site_outage` ran likewise at 3%, with 1ba477d6 as the new build. **It still misses its 2 s in every run, but now only at the return.**

| Build | Worst p99 to the receipt, ms | To hearing, ms | The lost office's watchers heard again after, s | Single seconds' p99 at the cut | During it | At the return |
|---|---|---|---|---|---|---|
| Before | 4,829, 3,635, 3,188 | 6,826, 4,084, 3,977 | 45, 38, 40 | 3.6 to 4.8 s | 1.3 to 4.6 s | 3.3 to 5.5 s |
| After | **2,513, 3,591, 2,094** | 3,303, **4,334**, 2,542 | 39, 39, 38 | 1.6 to 1.7 s | 0.8 to 1.2 s | 2.9 to 4.0 s |

Those are of every other second. The same two builds played the scenes of `make test-collapse`, four at a time. Each figure is the worst 10 s, as a share of the capacity, and the limit is 80%.

| Scene | Before | 1ba477d6 |
|---|---|---|
| `fivefold`, three times | **65, 79**, 88% | **77, 79**, 81% |
| `cpu` | **48%** of 1,579 a second | **69%** of 877 |
| `twice` | **72%** | 88% |
| `stall` | 98% | 93% |

So `fivefold` and `cpu` fail in both builds. The host kept 105 s of CPU from the new build's run of `cpu`, and 21 s from the old one's, so the two capacities cannot be compared.
`calm`, `calm-no-roster`, `flood`, `silent`, `dead` and `slow` passed once in both. Beside a dead gateway the worst p99 fell from 1,196 to 353 ms.

`peak` ran against d4cfc1f8, cut to 35 s and 4,000 controllers who share one client, at 4,000 bare trades a second. The host kept 70 to 254 s of CPU from each run, so both builds were overloaded, and only the CPU says much.

| Build | Worst p99, s | Dealers' µs a trade | Gateways' | Clients' |
|---|---|---|---|---|
| d4cfc1f8 | 12.8, 5.9, 5.0 | 4,717, 4,311, 4,159 | 516, 466, 464 | 2,437, 2,198, 2,216 |
| 1ba477d6 | 11.4, 7.8, 3.6 | 4,504, 4,340, 4,000 | 469, 444, 423 | 2,936, 2,796, 2,628 |

Nodes and gateways cost no more. **The shared client still costs 19 to 27% more than d4cfc1f8's,** so `peak` is not shown to be as fast on one machine.

## What stands in the way

1. **The three phases at the dealers take 870 ms, against 145.** No tail can be under 1 s until the median is.
2. **A pool's machine is three quarters full in calm,** and nearly half of that is the kernel and the tunnel. So spares, a handover or catching up each push it over.
3. **Eight cores are too few for an office** that takes in every deal and serves 50,000 watchers. [An office at the crest](an-office-at-the-crest.md) counts them.
4. **Catching up does not yield to saving.** [A site returns](a-site-returns.md) has the cause.

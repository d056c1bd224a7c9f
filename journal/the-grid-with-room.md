# The grid with room

## The question of the third cluster, written before it

On [the second cluster](whole-deals-on-the-grid.md#the-second-cluster) a pool's four-core machine was three quarters full in calm, so every host that lost a quarter of its cores fell out of the quorum, and every other dealer paid for its spares.
[The model](what-a-batch-waits-for.md#a-model) says that room alone nearly halves a batch's wait. Since then a returning site, the handover and the office have been changed, and each was shown only at a few percent of the rate.
Do `crest` and `site_outage` keep their limits at full size when the machines have room? Is `peak` as fast as in d4cfc1f8 on the same machines, and what does `siege` cost now?

The smallest cluster that gives the pools room through a lost site has 64 machines of eight cores for them, since a lost site more than doubles their bytes. The 20 gateways get six cores each, since 15 must carry the load.
The four offices have eight, which is the most on offer. The clients get 36 machines, of which two hold little but the two busiest members, and one more machine follows settlement and checks.
So **these machines are larger than the second cluster's,** and a gain over it is not the code's alone. The steps were rehearsed on one machine, with four dealers in 15 network namespaces.

## The third cluster

It ran 70ed7ab0. Of 147 machines, the 22 that did least work in an 8 s trial were given back. **That trial chose badly.** It showed almost no stolen time, and under the real load the median machine lost a fifth of its cores in its worst 10 s, while about one in ten lost half.
Probably a host takes most from a guest that sleeps and wakes often, which a busy loop never does.

These are all its runs, in order. None had a violation. "Late" is the load's own p99 of lateness, which counts in the waits.

| Run | Machines of the load | Saved | Median, ms | Worst p99, ms | Late, ms | Heard: median and worst p99, ms | Stolen in the worst 10 s: the median machine, and machines that lost half |
|---|---|---|---|---|---|---|---|
| [`crest` 1](reports/many-machines/eighteenth-crest-1.json) | 36 | **1,292,270 of 1,301,154** | 556 | **Endless** | 17,357 | 1,315 and **endless** | 22%, and 13 of 125 |
| [`crest` 2](reports/many-machines/eighteenth-crest-2.json) | 36, chosen again | All | 542 | **14,284** | 1,467 | 1,063 and **18,686** | 22%, and 8 of 125 |
| [`crest` 3](reports/many-machines/eighteenth-crest-3.json) | 68 | All | 553 | **1,835** | 111 | 1,148 and **3,355** | 18%, and 22 of 157 |
| [`site_outage`](reports/many-machines/eighteenth-site-outage.json) | 68 | All 1,700,706 | 588 | 1,849 | 6 | 1,724 and **15,555** | 21%, and 14 of 157 |
| [`peak`](reports/many-machines/eighteenth-peak.json) | 18, chosen | All 1,309,393 | 369 | **2,225** | 115 | | 19%, and 15 of 103 |
| [`peak` on d4cfc1f8](reports/many-machines/eighteenth-peak-before.json), the control | The same | All | 293 | 724 | 8 | | 25%, and 18 of 103 |
| [`siege` 1](reports/many-machines/eighteenth-siege-1.json) | The same | **2,099,585 of 2,312,740** | 771 | **Endless** | 577 | | 32%, and 18 of 103 |
| [`siege` 2](reports/many-machines/eighteenth-siege-2.json) | The same | All | 475 | **1,370** | 25 | | 30%, and 14 of 103 |

The only control is `peak`. d4cfc1f8 has no lab for whole deals, and the build of the second cluster was not run on these machines. So **the runs do not say how much of the gain is the code's, and how much is the larger machines'.**

### `crest`

**The first two runs measured the load.** In each, one or two machines of 5,900 clients lost over half of their cores just as those clients were getting ready for the next committee. They fell up to 35 s behind, and had over 95% of the slowest 1%.
In the first, one of them then came to its limit of open files, so 8,884 deals were not saved and 116 reads failed. Probably a starved process takes its gateways for silent, and dials others.

After the first run we gave the machines that had lost least to the offices, the load, the check and three gateways, and the noisy ones to the pools. After the second we added 32 machines to the load, not chosen. Nothing else changed, and the third run is the one that the manual quotes.

| A deal's steps in the third run, in ms | Typical | 90% | 99% | Typical on the second cluster | Limit |
|---|---|---|---|---|---|
| The load is late | 1 | 1 | 111 | 1 | 0 |
| The members sign and split | 1 | 2 | 24 | 2 | 1 |
| From the first call to the last | 0 | 0 | 650 | 0 | 0 |
| From the last call until its block is proposed | 402 | 531 | 699 | 779 | 120 |
| From then to the receipt | 130 | 172 | 291 | 242 | 90 |
| From that block's time until it is heard | 715 | 1,281 | 2,494 | 15,854 | 160 |

| A batch's phases, as the median gateway's means in ms | Now | On the second cluster | Limit |
|---|---|---|---|
| From its beat until it is sent | 6 | 15 | 2 |
| From then until a quorum has signed | 74 | 211 | 35 |
| From its sending until a quorum has acknowledged | 164 | 501 | 65 |
| From then to its block | 173 | 367 | 80 |

| Percent of the median machine's cores | Computing | In the kernel, mostly sending | On disk | Taken by the host | Waiting for others |
|---|---|---|---|---|---|
| A pool | 15 | 17 | 4 | 11 | 53 |
| A gateway | 10 | 15 | 0 | 17 | 57 |
| An office | 38 | 19 | 0 | 4 | 40 |
| The clients | 10 | 8 | 0 | 7 | 76 |

A deal took 3.4 ms of CPU in the dealers, 2.3 in the standbys, 1.3 in the gateways and 0.2 in each office. That is **7.2 ms** against a target of 3, where the second cluster had 9.5. Members made 1.15 calls for a deal.

- **The median no longer rises after the handover.** It stayed between 518 and 622 ms at the full rate. The one gateway whose beat we read, in the first run, kept it at 200 ms, which bears out [bug 1360](bugs/1360-a-handover-doubled-the-beat-of-a-crowd.md).
- **Of the 60 seconds at the full rate, 33 had a p99 within 1 s.** The worst came at the handover, where 77,000 members were each refused once. Fourteen machines of the load also ran over 100 ms late at their p99. So even with a punctual load the handover would probably miss, as it does on one machine.
- **The offices now keep up,** yet hearing takes 715 ms from the block, where 160 would do. That was not traced.

### A lost site

**The receipts kept their limit of 2 s, through the cut and the return,** in this one run. The p99 of single seconds was 2.2 s at the cut, 1.1 to 2.0 s during it, and 2.3 s at the return. The median never passed 0.91 s, where it had reached 11 s.
No gateway took over 1.1 GB or 14,400 open files.

**Hearing missed its 4 s.** The lost office's members heard again after 74.5 s, which is just within their 75. As they came over, two of the three other offices fell behind: one by about 4 s, and one by over 11 s, with 60,000 to 70,000 watchers each.
Their machines were still about 30% idle over the run, so something in the office binds before its cores do. That was not traced either.

### `peak`, against d4cfc1f8

**Bare trades wait longer than they did.** The median is 76 ms higher, in one run of each build. The worst p99 of the new build came from a machine of the load that was late, so the two p99s do not compare.
With 20 gateways the beat is 200 ms, and the new build made 475 blocks where the old made 808. A trade by name also waits 70 ms in the member before its first call, for a proof of the tip. The old report has no such steps, so we cannot say which of the two it is.
The fewer blocks are cheaper: nodes and gateways took 5.6 ms of CPU for a trade, against 7.3. Clients took 2.1 ms in both.

### `siege`

The first run filled the pools' volumes of 8 GiB at its 109th second, which was our mistake. The nodes said so, took no more trades, and lost none. In that halt the clients dialled many gateways each, and several processes of the load came to their limit of open files.
The second had a larger volume. It kept the workload's own limit of 2 s, and missed this round's 1 s.

### What it cost

The cluster took about 770 core-hours. About 85 of them were wasted, because it stood idle while we waited for a test on another machine.

## What stands in the way now

1. **The handover.** Every member that trades across it is refused once, and must verify the new committee before it tries again.
2. **The office's delay,** in calm and when watchers come over from a lost one. Profile its stages beside 70,000 watchers, and try sixteen cores.
3. **The wait for a beat and for a block** is 400 ms of the 550. [The design that would come near the limit](what-a-batch-waits-for.md#the-design-that-would-come-near-the-limit) still stands.
4. **The load needs dedicated cores,** or it measures its hosts. Choose machines by a short real run, and not by a busy loop.

# The figures of 0.4.2 on one machine

Each comparison had a fresh machine of 32 EPYC cores without AVX-512 IFMA. The builds ran in turn, old first, three times each with no warm-up, and each under its own lab.
**Every trade was saved, every deal was heard, and no check found a violation.** No run was discarded. "Kept" is the CPU time that the host kept from the machine.
The new build is the newest commit when each comparison began, so none is quite the release. The first three lack the last fixes to the beat and the spares.

| Workload | Old | New | Better | No different | Worse |
|---|---|---|---|---|---|
| `crest` | 1d8d69dc | 9143bd0a | From the block to hearing, by 58 ms in the one quiet pair | It misses 1 s in every run | The median, by 15 ms in that pair |
| `peak` | d4cfc1f8 | a64f702f | | The median and the p99 | The load's CPU, by 39% |
| `deals` | 1d8d69dc | 421b2d1b | From the block to hearing, by 82 ms in the one quiet pair | The wait for a receipt, and CPU | The worst p99, by 40 ms in that pair |
| `site_outage` | 1d8d69dc | ed4fcb55 | The lost office's members hear again in half the time | It misses 2 s in two runs of three | The dealers' CPU, by up to 5% |

```sh
make build
run="bin/sealed-lab run --no-taps --real-clients --controllers 4000 --json"
$run --workload workloads/crest.json --nodes 128 --scale 0.03
bin/sealed-lab run --no-taps --json --workload workloads/peak.json --dealers 16 --gateways 20 --scale 0.1
$run --workload workloads/deals.json --nodes 64 --scale 0.1
$run --workload workloads/site_outage.json --nodes 128 --scale 0.03
```

Each cell below has the three runs in order. Times are in ms unless a row says otherwise, and a missed limit is bold. A step is the median over the trades, and a stage is the median gateway's mean. [lab.md](../docs/lab.md) defines the figures.

## `crest` at 3%

Each run made 38,853 deals, at 600 a second across four sites.

| | Old | New |
|---|---|---|
| Kept, s | 505, 399, 1 | 385, 104, 2 |
| The load's lateness, p99 | 1,389, 1,160, 51 | 395, 65, 44 |
| To the receipt, median | 2,460, 914, 481 | 682, 533, 496 |
| Its worst p99 | **18,749, 3,980, 1,463** | **1,576, 1,586, 1,146** |
| To hearing, median | 4,914, 1,257, 681 | 864, 670, 634 |
| Its worst p99 | **35,915, 5,242**, 1,834 | **2,054**, 1,741, 1,414 |
| Step `member` | 9, 6, 3 | 4, 3, 3 |
| Step `to_block` | 557, 554, 332 | 467, 371, 344 |
| Step `to_receipt` | 680, 213, 128 | 152, 136, 128 |
| Step `to_heard` | 4,045, 577, 322 | 330, 268, 265 |
| Stage `build` | 12, 10, 4 | 7, 4, 4 |
| Stage `signatures` | 80, 93, 44 | 65, 53, 47 |
| Stage `acks` | 249, 265, 122 | 192, 138, 123 |
| Stage `block` | 272, 357, 146 | 226, 167, 155 |
| The handover's pause | 544, 639, 431 | 400, 382, 359 |
| Calls for a deal | 1.461, 1.179, 1.100 | 1.108, 1.097, 1.097 |
| Blocks | 250, 279, 445 | 323, 390, 448 |
| CPU for a deal: dealers | 22.4, 24.5, 27.4 | 25.0, 26.3, 27.7 |
| Standbys | 3.2, 2.9, 2.7 | 2.6, 2.6, 2.5 |
| Gateways | 2.6, 2.5, 2.6 | 2.6, 2.6, 2.6 |
| Clients | 9.8, 7.6, 6.8 | 7.3, 7.1, 6.9 |
| Offices | 3.1, 3.0, 2.9 | 2.8, 2.8, 2.8 |

**Only the last pair compares the builds,** since the host took up to 14% of the machine from the other runs. Its gain in the worst p99 is no proof, because the old build [had 1,159 to 1,374](figures-of-0.4.0.md) on another machine.
The new build's first run and the old one's second lost about as much to the host, and had 1.6 and 4.0 s. So the new one may bear a stalling host better, but that is one run of each.

## `peak` with 20 gateways

Each run made 131,273 bare trades, at 2,000 a second with 16 dealers. The machine was at most 57% busy. The old lab reports no steps, stages or calls.

| | Old | New |
|---|---|---|
| Kept, s | 3, 1, 4 | 2, 7, 2 |
| The load's lateness, p99 | 9, 7, 7 | 4, 4, 4 |
| To the receipt, median | 119, 115, 116 | 115, 118, 116 |
| Its p99 over the run | 178, 177, 173 | 175, 185, 181 |
| Its worst p99 | 389, 432, 391 | 415, 429, 389 |
| Step `ledger`, after 1 ms in `member` | | 113, 116, 114 |
| Stage `acks`, after 2 ms each in `build` and `signatures` | | 37, 39, 37 |
| Stage `block` | | 23, 24, 24 |
| Calls for a trade | | 1, 1, 1 |
| Blocks | 700, 699, 699 | 694, 694, 694 |
| CPU for a trade: dealers | 5.5, 5.0, 5.1 | 5.3, 5.3, 5.2 |
| Gateways | 1.9, 1.6, 1.6 | 1.6, 1.7, 1.6 |
| Clients | 1.5, 1.4, 1.5 | 2.0, 2.1, 2.0 |
| Dealers' bytes for a trade, KB | 12.7, 12.7, 12.7 | 13.5, 13.4, 13.5 |

**So [the beat of 20 gateways](the-beat-and-the-block.md) no longer costs time against 0.3.0,** where dealers have room. It gains none either. The new build's third and fourth seconds have medians of up to 163 ms, which fits a new crowd's longer beat.

Two things were not traced. The clients' CPU rose somewhere in three releases, in the SDK or in the lab's load, which share a process.
And one second near the 60th has a p99 of 464 to 518 ms in all six runs, and sets the worst window. It comes three seconds earlier in the new build.

## `deals` at 2,000 a second

Each run made 70,035 deals at one site.

| | Old | New |
|---|---|---|
| Kept, s | 188, 28, 2 | 60, 1, 1 |
| The load's lateness, p99 | 3,821, 69, 19 | 138, 46, 25 |
| To the receipt, median | 3,435, 346, 246 | 424, 271, 238 |
| Its worst p99 | **7,850**, 746, 381 | **1,256**, 624, 421 |
| To hearing, median | 4,235, 563, 410 | 564, 372, 331 |
| Its worst p99 | **9,315**, 1,111, 577 | 1,509, 772, 531 |
| Step `late` | 2,149, 1, 1 | 1, 1, 1 |
| Step `member` | 33, 2, 2 | 3, 2, 2 |
| Step `to_block` | 566, 262, 192 | 314, 212, 192 |
| Step `to_receipt` | 221, 57, 45 | 66, 44, 40 |
| Step `to_heard` | 1,020, 255, 207 | 202, 146, 125 |
| Stage `build` | 36, 10, 7 | 12, 8, 7 |
| Stage `signatures` | 52, 20, 16 | 23, 17, 15 |
| Stage `acks` | 206, 97, 72 | 105, 73, 69 |
| Stage `block` | 170, 71, 42 | 76, 54, 38 |
| Calls for a deal | 1.139, 1.031, 1.004 | 1.039, 1.015, 1.004 |
| Blocks | 143, 202, 248 | 190, 260, 250 |
| CPU for a deal: dealers | 6.7, 6.0, 6.3 | 5.9, 6.3, 6.3 |
| Gateways | 1.06, 0.80, 0.77 | 0.81, 0.76, 0.75 |
| Clients | 5.9, 5.0, 4.9 | 5.2, 4.9, 4.9 |
| The office | 0.65, 0.53, 0.54 | 0.56, 0.53, 0.51 |

The host grew quieter through the six runs, which favours the build that ran second. But `to_heard` is shorter in the new build's noisiest run than in the old one's quietest.

## `site_outage` at 3%

Each run made 50,989 deals, at 600 a second across four sites. The host was quiet throughout.

| | Old | New |
|---|---|---|
| Kept, s | 9, 2, 1 | 3, 1, 1 |
| The load's lateness, p99 | 379, 417, 99 | 44, 24, 34 |
| To the receipt, median | 554, 499, 460 | 503, 495, 483 |
| Its worst p99 | **2,134, 2,164**, 1,628 | **2,213**, 1,375, **2,019** |
| To hearing, median | 781, 687, 650 | 630, 614, 611 |
| Its worst p99 | 2,988, 2,717, 2,381 | 2,759, 1,683, 2,553 |
| The lost office's members heard again, s | 38.0, 37.9, 37.6 | 18.9, 19.1, 18.8 |
| Step `to_block`, after 2 to 3 ms in `member` | 388, 354, 324 | 352, 348, 337 |
| Step `to_receipt` | 133, 125, 124 | 127, 128, 128 |
| Step `to_heard` | 366, 317, 326 | 264, 252, 262 |
| Stage `signatures`, after 4 to 5 ms in `build` | 50, 52, 49 | 54, 43, 48 |
| Stage `acks` | 154, 150, 140 | 143, 129, 141 |
| Stage `block` | 178, 163, 155 | 173, 168, 172 |
| The longest gap between blocks | 698, 653, 695 | 1,223, 599, 693 |
| Calls for a deal | 1.097, 1.086, 1.080 | 1.086, 1.075, 1.082 |
| Blocks | 492, 548, 504 | 536, 587, 588 |
| CPU for a deal: dealers | 26.5, 26.6, 26.6 | 26.7, 27.8, 27.8 |
| Standbys | 2.0, 1.6, 1.6 | 1.6, 1.6, 1.6 |
| Gateways | 2.6, 2.5, 2.6 | 2.5, 2.6, 2.6 |
| Clients | 6.4, 6.0, 6.0 | 6.0, 5.9, 5.9 |
| Offices | 3.1, 2.9, 2.8 | 2.8, 2.8, 2.7 |

**The site's return is still the worst moment.** Its worst second has a p99 of 2.1 to 3.0 s, against 2.7 to 3.3 s before. The machine is 78 to 82% busy in its busiest 10 s in both builds.

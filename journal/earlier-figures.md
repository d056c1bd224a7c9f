# Figures up to cf89601

These were measured with CometBFT as the engine, before [the numbered fixes](bugs), and with clients that did not trade by name. "The present code" below is cf89601. [docs/performance.md](../docs/performance.md) has today's figures.

## On many machines

**The grid** is 600 nodes on 64 four-core VMs, with each pool spread over them, and 40,000 real clients, each with its own SDK and connections. Six gateways, twelve parts of the load and settlement have eight-core VMs of their own.
All are AMD EPYC. They share hosts with other tenants, which took up to 47% of a VM's CPU, and their network is a tunnel that uses their cores, so runs vary.

```sh
sealed-lab layout --dir c --nodes N --hosts ... --gateway-hosts ...     # then start, load, meter, fault and check, as in lab.md
```

| The grid at 20,000 trades a second | Target | Measured | Met? |
|---|---|---|---|
| [`peak`](reports/many-machines/grid-peak.json), one site | p99 of 1 s | 818 ms; the median is 231 | Yes |
| The same | p99 of 300 ms | 818 ms | **No** |
| `peak`, three sites 40 ms apart | 1 s, and the tighter 500 ms | [1,006](reports/many-machines/grid-three-sites.json) and [1,025 ms](reports/many-machines/grid-three-sites-2.json) in two runs; the medians are 375 and 437 | **No**, neither |
| CPU a trade, nodes and gateways, at `peak` | 2.5 ms | 4.67 ms: dealers 2.05, standbys 2.02, gateways 0.59 | **No** |
| Rebuilding one trade, in those three runs | p99 of 1 s | 204, 395 and 342 ms | Yes |
| Settlement, in those three | 5 s behind | 1.0, 2.6 and 1.7 s | Yes |
| [`gateway_restart`](reports/many-machines/grid-gateway-restart.json) | 1 s | 539 ms | Yes |
| [`two_handovers`](reports/many-machines/grid-two-handovers.json) | 2 s | 5,252 ms, with pauses of 1.3 and 1.2 s | **No** |
| [`lockers`](reports/many-machines/grid-lockers.json): 21 dealers hide locks | 2 s | 6,458 ms | **No** |
| [`siege`](reports/many-machines/grid-siege.json) | 2 s, and all saved | 3% of the trades were not saved, 6,911 reads failed, and the median was 4.4 s | **No** |
| A gateway's memory | 1.5 GB | 778 to 883 MB at `peak`; 1,565 to 1,757 in `lockers`, `two_handovers` and `siege` | Not under those faults |
| A node's memory | Dealer 1 GB, standby 300 MB | 265 and 210 MB at `peak`. A standby reached 368 in `two_handovers` and 510 in `siege` | Not a standby's, in those two |
| A share on the wire | 600 bytes | 454 at `peak`, before [the cover](../docs/spec/batches.md#the-cover). With it a dealer that acknowledges is sent about 900, and 3,000 while 21 seats are absent | **No** |

No check found a violation in any of these runs, and all but `siege` saved every trade. These machines had no taps, so P10 to P12 were not checked.

**What the misses come from.** At `peak` a trade waits 50 ms for the beat, 10 for its batch to be built, 69 for a quorum of acks and 89 for its block, on average. The typical second has a p99 of 338 ms, and a short spell about every 13 s sets the worst window.
Across three sites the acks take 100 to 125 ms and the block 175 to 200, and some gateways stretch their beat. Under faults, this size of grid has too little slack: once trades wait for a second or more, clients send them again through other gateways,
which then fill with connections. [The journal](many-machines.md#a-real-grid) has the profiles.

### The ceiling

**[100,000 trades a second](reports/many-machines/ceiling-100k.json), at a p99 of 718 ms** and a median of 238, over the whole of `peak` at `--scale 5`, in one run. All 6,552,365 trades were saved and checked.
It had 64 nodes with no standbys, 20 gateways and 24 load machines with shared clients, each on an eight-core VM.

| At that rate | CPU a trade | Its VMs were busy | For 200,000 a second, by arithmetic |
|---|---|---|---|
| 64 dealers | 1.32 ms | 20 to 44% | The same machines, each taking in 1.1 Gbit/s and writing 55 MB/s |
| 20 gateways | 0.50 ms | 33 to 57% | 40 of them, since each sends 1.7 Gbit/s already |
| One settlement office | | 90% | Five, each with a part of the ledger, which the lab cannot run yet |

**Settlement did not keep up.** Its one process rebuilds about 45,000 trades a second on eight cores, so it ended 75 s behind. Nothing else was at its limit, and no higher rate was tried.

### Workloads that only earlier code has run

These had shared clients, and ran before the beat, frames and the present rules of ordering. Each VM held one seat's whole pool.

| At 20,000 trades a second | Target | Latest run |
|---|---|---|
| Ten minutes (`soak`), 128 nodes | 1 s; no growth in memory | 378 ms, with at most 232 MB in a node. An earlier run had [spells](spells.md) of 5.5 s |
| `slow_dealer` | 1 s | 530 ms; two earlier runs of four missed |
| `stalled_gateway` | 1 s | 406 ms |
| `complaint_storm` | 1 s | 604 ms. Do not count on it with real clients: the grid's `siege` was overloaded before its first fault |
| `dead_third` | 2 s | 516 ms |
| `siege`, 128 nodes | 2 s | 621 ms; two earlier runs of five missed |
| `burst`: 40,000 at one instant | All within 3 s | The slowest took 1,840 ms, and 3,042 in the run before |
| `near_idle` | Median of 300 ms | 161 ms |

The plots show that earlier code, but for the points and bars named for the grid or for 20 gateways.

![Throughput against latency on many machines](plots/many-machines.svg)

![Latency through each fault](plots/faults.svg)

![Spells, and what does and does not cause them](plots/spells.svg)

### Every run

The workload is in each report's name and in `workloads/`. `handovers-600-first` called its handovers by hand, and `short-peak-first` ran for 24 s. In `peak-load-paused` we stopped one load process for 5 s on purpose.
In `siege-128-4` the settlement office also logged each call. In `peak-one-vm-short` one dealer was never started, which its report gives as a violation.
Three more runs have no report: a `siege` that collapsed and was stopped, a `near_idle` whose record from one machine was empty, and a `burst` that two machines never joined.
The reports named `grid` have real clients and spread pools. The six `grid-trial` runs took 30 s each, with [options that were not kept](many-machines.md#a-real-grid).

| Report | Commit | Nodes | Saved | p50, ms | Worst p99, ms | Read p99, ms | Settlement lag, ms | Largest dealer, standby, MB |
|---|---|---|---|---|---|---|---|---|
| [short-peak-first](reports/many-machines/short-peak-first.json) | 9c3c074 | 64 | all 443,393 | 313 | 813 | 308 | 856 | 244 |
| [handovers-600-first](reports/many-machines/handovers-600-first.json) | 9c3c074 | 600 | all 1,507,191 | 351 | 1,622 | 539 | 1,402 | 805, 410 |
| [burst](reports/many-machines/burst.json) | d1b9256 | 64 | all 120,000 | 1,120 | 2,360 | 1,180 | 966 | 181 |
| [slow-dealer-1](reports/many-machines/slow-dealer-1.json) | d1b9256 | 64 | all 1,309,526 | 321 | 5,545 | 2,172 | 602 | 244 |
| [storm-1](reports/many-machines/storm-1.json) | d1b9256 | 64 | all 1,311,454 | 388 | 864 | 289 | 10,147 | 223 |
| [dead-third](reports/many-machines/dead-third.json) | d1b9256 | 64 | all 1,310,165 | 316 | 516 | 123 | 488 | 216 |
| [siege-600-1](reports/many-machines/siege-600-1.json) | d1b9256 | 600 | 444,437 of 2,312,740 | never | never | never | never | 4,642, 235 |
| [siege-600-2](reports/many-machines/siege-600-2.json) | 51c027f | 600 | all 2,312,740 | 568 | 5,212 | 1,146 | 4,016 | 722, 406 |
| [siege-128-1](reports/many-machines/siege-128-1.json) | 98ac3ce | 128 | all 2,312,740 | 399 | 4,760 | 950 | 3,428 | 411, 252 |
| [near-idle](reports/many-machines/near-idle.json) | 98ac3ce | 64 | all 312 | 161 | 357 | 64 | 73 | 109 |
| [slow-dealer-2](reports/many-machines/slow-dealer-2.json) | 98ac3ce | 64 | all 1,309,526 | 278 | 2,594 | 343 | 578 | 230 |
| [storm-2](reports/many-machines/storm-2.json) | 98ac3ce | 64 | all 1,311,454 | 346 | 604 | 156 | 744 | 223 |
| [peak-1](reports/many-machines/peak-1.json) | 05772c8 | 64 | all 1,309,393 | 285 | 487 | 162 | 6,153 | 216 |
| [peak-three-sites](reports/many-machines/peak-three-sites.json) | 05772c8 | 64 | all 1,309,393 | 432 | 836 | 289 | 5,067 | 220 |
| [slow-dealer-3](reports/many-machines/slow-dealer-3.json) | 05772c8 | 64 | all 1,309,526 | 290 | 659 | 166 | 2,029 | 232 |
| [siege-128-2](reports/many-machines/siege-128-2.json) | 05772c8 | 128 | all 2,312,740 | 431 | 3,476 | 684 | 4,594 | 406, 240 |
| [handovers-600](reports/many-machines/handovers-600.json) | 05772c8 | 600 | all 1,509,549 | 328 | 1,261 | 529 | 4,983 | 264, 246 |
| [ceiling-2-cores-30k](reports/many-machines/ceiling-2-cores-30k.json) | 05772c8 | 64 | all 531,764 | 319 | 546 | 205 | 1,067 | 222 |
| [ceiling-2-cores-45k](reports/many-machines/ceiling-2-cores-45k.json) | 05772c8 | 64 | all 796,990 | 483 | 4,961 | 2,630 | 4,610 | 247 |
| [ceiling-4-cores-50k](reports/many-machines/ceiling-4-cores-50k.json) | 05772c8 | 64 | all 886,259 | 352 | 1,119 | 364 | 3,738 | 230 |
| [ceiling-4-cores-75k](reports/many-machines/ceiling-4-cores-75k.json) | 05772c8 | 64 | all 1,330,732 | 520 | 4,231 | 585 | 9,224 | 246 |
| [ceiling-8-cores-75k](reports/many-machines/ceiling-8-cores-75k.json) | 05772c8 | 64 | all 1,330,732 | 607 | 17,710 | 11,338 | 6,433 | 252 |
| [ceiling-8-cores-100k](reports/many-machines/ceiling-8-cores-100k.json) | 05772c8 | 64 | all 1,774,719 | 9,437 | 19,820 | 19,105 | 17,620 | 281 |
| [soak](reports/many-machines/soak.json) | 5af7e85 | 128 | all 12,108,106 | 297 | 5,495 | 325 | 6,210 | 235, 215 |
| [peak-2](reports/many-machines/peak-2.json) | d4d9393 | 64 | all 1,309,393 | 277 | 495 | 140 | 2,706 | 227 |
| [siege-128-3](reports/many-machines/siege-128-3.json) | d4d9393 | 128 | all 2,312,740 | 447 | 1,140 | 676 | 13,602 | 1,095, 255 |
| [siege-128-4](reports/many-machines/siege-128-4.json) | e360796 | 128 | all 2,312,740 | 294 | 629 | 613 | 1,074 | 285, 257 |
| [soak-2](reports/many-machines/soak-2.json) | e360796 | 128 | all 12,108,106 | 219 | 378 | 76 | 494 | 232, 215 |
| [slow-dealer-4](reports/many-machines/slow-dealer-4.json) | e360796 | 64 | all 1,309,526 | 218 | 530 | 75 | 549 | 232 |
| [peak-load-paused](reports/many-machines/peak-load-paused.json) | e360796 | 64 | all 1,309,393 | 220 | 5,126 | 307 | 410 | 228 |
| [burst-2](reports/many-machines/burst-2.json) | 7305b4b | 64 | all 120,000 | 742 | 1,375 | 508 | 903 | 181 |
| [siege-128-5](reports/many-machines/siege-128-5.json) | 7305b4b | 128 | all 2,312,740 | 291 | 621 | 619 | 1,064 | 260, 258 |
| [stalled-gateway](reports/many-machines/stalled-gateway.json) | 7305b4b | 64 | all 755,028 | 227 | 406 | 79 | 1,145 | 226 |
| [stalled-gateway-before](reports/many-machines/stalled-gateway-before.json) | 4e4e264 | 64 | all 755,028 | 230 | 1,352 | 1,069 | 2,970 | 220 |
| [peak-three-sites-2](reports/many-machines/peak-three-sites-2.json) | 7305b4b | 64 | all 1,309,393 | 359 | 550 | 183 | 721 | 222 |
| [peak-one-vm-short](reports/many-machines/peak-one-vm-short.json) | 5be602e | 64 | all 1,309,393 | 301 | 643 | 167 | 1,190 | 228 |
| [peak-3](reports/many-machines/peak-3.json) | 5be602e | 64 | all 1,309,393 | 296 | 478 | 141 | 623 | 222 |
| [burst-3](reports/many-machines/burst-3.json) | 5be602e | 64 | all 120,000 | 1,182 | 1,939 | 812 | 1,330 | 181 |
| [siege-600-3](reports/many-machines/siege-600-3.json) | 5be602e | 600 | all 2,312,740 | 1,074 | 10,411 | 7,821 | 30,312 | 536, 421 |
| [handovers-600-2](reports/many-machines/handovers-600-2.json) | 5be602e | 600 | all 1,509,549 | 316 | 2,211 | 523 | 910 | 273, 264 |
| [peak-40k](reports/many-machines/peak-40k.json) | 5be602e | 64 | all 2,618,806 | 596 | 1,304 | 603 | 11,502 | 242 |
| [peak-30k](reports/many-machines/peak-30k.json) | 5be602e | 64 | all 1,965,011 | 373 | 741 | 251 | 1,464 | 225 |
| [burst-4](reports/many-machines/burst-4.json) | 3206644 | 64 | all 120,000 | 1,023 | 1,778 | 676 | 923 | 187 |
| [burst-5](reports/many-machines/burst-5.json) | 5be602e | 64 | all 120,000 | 1,015 | 1,628 | 511 | 982 | 190 |
| [handovers-600-3](reports/many-machines/handovers-600-3.json) | ec6e5c1 | 600 | all 1,509,549 | 277 | 874 | 383 | 856 | 271, 257 |
| [handovers-600-4](reports/many-machines/handovers-600-4.json) | 95793de | 600 | all 1,509,549 | 376 | 1,320 | 607 | 2,247 | 275, 258 |
| [grid-peak-first](reports/many-machines/grid-peak-first.json) | 7122334 | 600 | all 1,309,393 | 601 | 1,364 | 391 | 1,059 | 302, 229 |
| [grid-trial-a](reports/many-machines/grid-trial-a.json) | scratch | 600 | all 554,130 | 394 | 1,010 | 314 | 1,248 | 274, 203 |
| [grid-trial-b](reports/many-machines/grid-trial-b.json) | scratch | 600 | all 554,130 | 357 | 827 | 273 | 578 | 303, 208 |
| [grid-trial-c](reports/many-machines/grid-trial-c.json) | scratch | 600 | all 554,130 | 329 | 917 | 278 | 768 | 282, 203 |
| [grid-trial-d](reports/many-machines/grid-trial-d.json) | scratch | 600 | all 554,130 | 327 | 1,016 | 248 | 528 | 292, 205 |
| [grid-trial-e](reports/many-machines/grid-trial-e.json) | scratch | 600 | all 554,130 | 314 | 832 | 244 | 631 | 270, 196 |
| [grid-trial-f](reports/many-machines/grid-trial-f.json) | scratch | 600 | all 554,130 | 404 | 1,301 | 320 | 1,096 | 297, 208 |
| [ceiling-100k](reports/many-machines/ceiling-100k.json) | f420614 | 64 | all 6,552,365 | 238 | 718 | 220 | 75,105 | 319 |
| [grid-peak](reports/many-machines/grid-peak.json) | cf89601 | 600 | all 1,309,393 | 231 | 818 | 204 | 983 | 265, 210 |
| [grid-three-sites](reports/many-machines/grid-three-sites.json) | cf89601 | 600 | all 1,309,393 | 375 | 1,006 | 395 | 2,634 | 271, 215 |
| [grid-lockers](reports/many-machines/grid-lockers.json) | cf89601 | 600 | all 1,311,488 | 1,666 | 6,458 | 3,263 | 4,360 | 411, 293 |
| [grid-gateway-restart](reports/many-machines/grid-gateway-restart.json) | cf89601 | 600 | all 1,308,705 | 216 | 539 | 184 | 702 | 266, 214 |
| [grid-siege](reports/many-machines/grid-siege.json) | cf89601 | 600 | 2,242,701 of 2,312,740 | 4,382 | never | never | 112,560 | 555, 510 |
| [grid-three-sites-2](reports/many-machines/grid-three-sites-2.json) | 3dd8c11 | 600 | all 1,309,393 | 437 | 1,025 | 342 | 1,718 | 280, 215 |
| [grid-two-handovers](reports/many-machines/grid-two-handovers.json) | 3dd8c11 | 600 | all 1,509,549 | 929 | 5,252 | 2,738 | 5,806 | 383, 368 |

## On one machine

All 64 dealers, the gateways and the load share 32 cores of an AMD EPYC without AVX-512 IFMA. It is a virtual machine with nothing else to do, whose host has other tenants.

```sh
CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...
bin/sealed-lab run --workload workloads/peak.json --nodes 64 --no-taps --scale 0.2 --json    # 4,000 a second
```

**It holds 4,000 trades a second, in three runs of three.** That is about 1.5 times what 55a26c1 holds, so the target of 1.75 times is **missed**.
The two builds took turns. Every trade was saved and settled in every run, with no violation. Steal is the share of the cores' time that the host gave to others.

| Build | Offered a second | Held 1 s | Worst p99 of each run, ms | p50, ms | CPU a trade, all processes | Steal in each run, % |
|---|---|---|---|---|---|---|
| cf89601 | **4,000** | 3 of 3 | 799, 866, 727 | 391 to 471 | 5.8 to 5.9 ms | 0.8, 0.1, 0.0 |
| cf89601 | 4,400 | 0 of 3 | 1,132, 1,001, 1,048 | 534 to 587 | 5.7 ms | 4.1, 3.3, 1.0 |
| 55a26c1 | 2,700 | 2 of 3 | 1,037, 591, 545 | 286 to 316 | 9.1 to 9.4 ms | 0.6, 0.6, 0.3 |
| 55a26c1 | 3,000 | 1 of 3 | 25,326, 1,622, 960 | 368 to 9,890 | 8.3 to 9.0 ms | 16.3, 7.2, 1.8 |
| 256fedf | 2,200 | 1 of 1 | 412 | 170 | 10.4 ms | 0.3 |
| 55a26c1 | 2,200 | 1 of 1 | 722 | 277 | 10.9 ms | 1.2 |

The ratio is not sharp. On a quiet host 55a26c1 has held 3,200 in two runs of three, which would make it 1.25. At the same rate of 2,200 the median wait is 39% shorter, and the CPU a trade nearly the same:
[the beat](../internal/gateway/pipeline/doc.go) spends spare cores on more blocks, and saves CPU only when it stretches.

**With `--real-clients`, no rate that we tried held 1 s.** The machine then also runs 40,000 SDK clients and four gateways, and the clients' CPU a trade about doubles. These are single runs of 256fedf, which saved every trade.

| Offered a second | p50, ms | Worst p99, ms | CPU a trade | Steal, % |
|---|---|---|---|---|
| 2,400 | 1,046 | 4,737 | 11.1 ms | 6.4 |
| 3,000 | 500 | 1,141, and over 1 s only in the three seconds after the ramp | 9.0 ms | 0.0 |
| 4,000 | 787 | 1,861 | 7.7 ms | 0.0 |

The present code has not been measured on a Xeon with IFMA, where [an earlier build](one-machine.md#earlier-builds) held 5,000 a second in five runs of five.

### Faults on one machine

```sh
bin/sealed-lab run --workload workloads/NAME.json --dealers 64 --nodes 128 --scale 0.05 --json    # 1,000 a second; lockers had no --nodes
```

All passed, with taps and with their own limits: every honest trade was saved, no read failed, and no check found a violation.

| Workload | Commit | p50, ms | Worst p99, ms | Limit, ms | Steal, % |
|---|---|---|---|---|---|
| `complaint_storm` | ea1311b | 253 | 620 | 1,000 | 2.5 |
| `dead_third` | ea1311b | 239 | 602 | 2,000 | 7.1 |
| `slow_dealer` | ea1311b | 163 | 402 | 1,000 | 1.2 |
| `siege` | ea1311b | 280 | 1,737 | 2,000 | 0.5 |
| `stalled_gateway` | ea1311b | 169 | 727 | 1,000 | 0.1 |
| `gateway_restart` | ea1311b | 134 | 303 | 1,000 | 0.1 |
| `two_handovers` | 256fedf | 155 | 872 | 2,000 | 0.0 |
| `lockers`, on [three seeds](liveness.md#at-full-size-on-a-machine-with-nothing-else-to-do) | abb1c63 | 290 to 337 | 1,161, 1,324, 1,198 | 2,000 | 0.1, 1.5, 0.7 |

Overload was last measured on an earlier build. At five times what it could hold, the cluster went on saving, but at [70 to 79.6% of its best](reports/shown.md#overload) where 80% is wanted. A gateway stayed under 900 MB. A cheater's trade cost up to a tenth more traffic than a good one.

[journal/one-machine.md](one-machine.md) has every run, whose full reports were not kept. The plot shows earlier builds only.

![Throughput against latency on one machine, for earlier builds](plots/one-machine.svg)

## What a trade costs

At the peak on the grid (`grid-peak`):

| | Measured | Floor | The floor is |
|---|---|---|---|
| CPU, all dealers | 2,055 µs | 254 µs | 43 unsealings at 5.9 µs |
| CPU, 536 standbys | 2,017 µs | | |
| CPU, gateway | 595 µs | 76 µs | Checking the split and building the batch. The rest includes TLS, sending 44 KB, and collecting garbage. |
| CPU, controller, reader and settlement | 1,479 µs | 130 µs | The 64 seals |
| Bytes on the wire, a share, before the cover | 454 | 125 | A 22nd of the trade, and a key share |
| Bytes kept, a standby | 251 | 93 | A 22nd of the trade |

The CPU floors are from one core of a Xeon with IFMA ([journal](simd.md)). A dealer keeps its round's key shares too. Bytes rise as batches shrink: a node keeps 332 a trade at 1,000 a second, and 683 at 200.

On [one machine](#on-one-machine), without IFMA and with shared clients, the fixed cost of blocks and batches is spread over far fewer trades:

| Offered a second | CPU, all dealers | Gateways | Clients | Bytes on the wire, a share | Bytes kept, a dealer |
|---|---|---|---|---|---|
| 2,200 | 8,168 µs | 617 µs | 1,659 µs | 470 | 301 |
| 4,000, the median of three runs | 3,839 µs | 407 µs | 1,606 µs | 437 | 248 |

![CPU and bytes for each trade](plots/cost.svg)

![Cost against committee size](plots/committee.svg)

# Claims shown on real processes

## The fault workloads, on an idle machine

These ran on an otherwise idle 32-core machine, a virtual one on an AMD EPYC without AVX-512, with 126 GiB of memory and its data on ext4.
Each was run once, and every run is listed.

```
make build
bin/sealed-lab run --workload workloads/NAME.json --dealers 64 --nodes 128 --scale 0.05 --json   # add --seed N for a new seed
```

**All eleven passed**: no violation, every fault took effect, and no honest trade was refused or throttled. All 878,414 honest trades were saved
and all 87,201 reads answered. The load is 1,000 trades a second, or 250 in `blackout`. Times are in ms, and seeds above 100 are new.

| Workload | Seed | Commit | Saved | p50 | p99 | Worst window's p99 (limit) | Reads' p99 | Pauses at a change of epoch | Attacked for secrecy |
|---|---|---|---|---|---|---|---|---|---|
| `peak` | 1 | 161263d | 65,548 | 239 | 398 | 436 (1,000) | 106 | | 792 |
| `slow_dealer` | 2 | 161263d | 65,799 | 236 | 397 | 600 (1,000) | 110 | | 897 |
| | 102 | 19ce653 | 65,381 | 265 | 460 | 705 | 133 | | 1,001 |
| `complaint_storm` | 3 | 161263d | 65,634 | 249 | 426 | 450 (1,000) | 97 | | 1,001 |
| | 103 | 19ce653 | 65,100 | 261 | 443 | 459 | 104 | | 907 |
| `handover` | 4 | 161263d | 115,068 | 245 | 789 | 1,198 (2,000) | 341 | 181, 219 | 980 |
| | 104 | 19ce653 | 115,235 | 252 | 796 | 1,058 | 348 | 533, 316 | 833 |
| `siege` | 5 | dc93ed2 | 115,317 | 384 | 1,131 | 1,813 (2,000) | 689 | 387, 243 | 604 |
| | 105 | 19ce653 | 115,449 | 333 | 870 | 1,212 | 615 | 450, 223 | 676 |
| `blackout` | 6 | dc93ed2 | 45,155 | 249 | 17,500 | 20,154 (none) | 5,190 | 291 | 893 |
| | 106 | 19ce653 | 44,728 | 244 | 17,329 | 20,117 | 4,879 | 312 | 886 |

In `blackout`, half of the dealers are cut off for 15 s, in which nothing can be saved. `siege` has the least room, and its worst seconds are at the changes of epoch.

| Claim | Verdict | Measured, on the given seed and the new |
|---|---|---|
| In the storm, honest p99 is within 20% of the same load without cheaters | holds | 7% and 11% above that of `peak`; in the worst window, 3% and 5%. |
| A bad trade causes no more traffic than a good one | **missed** | In the storm, 54.3 and 55.7 KB against 53.6. In `siege`, 53.9 against 49.2, and 47.0 against 49.5. [Second certificates](../faults.md#what-a-bad-trade-costs) are the cost. |
| Saving resumes within 10 s of a partition healing | holds | 1.9 and 1.7 s. |
| And within 60 s of all nodes losing power | holds | 1.7 and 1.8 s from the power's return. |
| 21 dealers of each epoch, with all that the gateways relayed, open no trade | holds | None of 9,470. With a 22nd dealer, the same code opened them. |
| At five times what it can hold, the cluster saves 80% of its best | **missed** | [70 to 79.6%](#overload) after the last changes, with gateways under 900 MB. |

## The other claims, on a busy machine

`make show` runs the tests of `internal/lab/show`, with 64 dealers. `make show ARGS='-run Idle -dealers 7'` runs one, on fewer.

Each figure is from one run on a 32-core Xeon that was **busy with other work**. The load average, which counts the test's own processes, is
given as it stood at the start and at the end. That does not weaken what was shown to survive. It makes waits, pauses and rates worse than
they would be, and by no known amount. Runs marked * were held to 8 cores.

| Claim | Verdict | Measured | `-run` | Commit | Load average |
|---|---|---|---|---|---|
| After SIGKILL of every process under load, receipts hold and logs agree | holds | 7,538 of 7,538 saved at 500 a second. `sealed log` printed the same at all 128 nodes, with every receipt in its place. All rebuilt. | `KillEvery`* | af472cc | 116, 146 |
| With 21 dealers dead, trades are saved | holds | 1,020 of 1,020. | `Dead`* | af472cc | 126, 142 |
| With 42 dead none is, and saved ones are rebuilt | holds | Nothing saved in 10 s. All 1,624 rebuilt, through restarted gateways. | the same | | |
| An idle node takes under 5% of a core | holds | Of 128 nodes over 20 s, the median took 1.25% and the busiest 1.5%. | `Idle`* | af472cc | 122, 126 |
| A full disk stops a node cleanly, and it comes back | holds | It stopped with `no space left on device`, and again when started on the full disk. Given room, it caught up, and 604 trades that needed its vote were saved. | `FullDisk`* | af472cc | 179, 110 |
| With 21 outgoing dealers lying or dead, a handover finishes | holds | 11 lying and 10 dead: 15.3 s, with every trade saved meanwhile. | `FewNew`* | af472cc | 134, 194 |
| Then 22 new dealers alone rebuild every trade | holds | All 4,576, of three rounds, by each of [two sets](#the-22-dealers). | the same | | |
| 600 nodes agree through two handovers at 200 a second | holds | 15,124 of 15,124 saved, p99 1.1 s. All 600 printed the same log. | `ManyNodes` | a5ab59d | 107, 166 |
| A standby stays under 100 MB | **missed** | [135 MB](#a-standbys-memory) at the most. | the same | | |
| Ordering pauses at most 1 s at a handover | holds, [unless starved](#a-standbys-memory) | 108 to 347 ms in six handovers of 128 nodes; 404 and 367 ms with 600. | `Hundredfold` | 2d24f88 | 132, 64 |
| The pause and a handover's bytes do not grow with history | holds | From 1,367 trades to 134,967, the median pause went from 192 to 121 ms. Every handover took 163,283 bytes. | the same | | |
| Nor do a node's start-up time and memory | **missed** | [From 90 to 186 ms, and from 74 to 100 MB](#start-up). | the same | | |
| A node keeps at most 300 bytes for a 2 KB trade of a past round | holds at 5,000 a second | 231 bytes. | `Kept` | 2d24f88 | 64, 54 |
| | **missed** at 1,000 and 200 | [332 and 683 bytes](#bytes-kept). | `Kept`* | af472cc | 85, 116 |
| At five times what it can hold, the cluster saves 80% of its best | **missed** | [42%, or 72% with gateways on cores of their own; both before the last changes](#overload). | `Overload` | 2d24f88 | 58, 256 |

`FullDisk` mounts a small tmpfs, and is skipped without the right to.

## The 22 dealers

Two sets of honest dealers were tried, of the very many that there are. The first began with the seats that four trades had given no valid key
share. The second was drawn at random, and every other node's disk was deleted. In each, 4 of the 22 had never sat before, and so had
never been sent a key share of any earlier round's trade.

## A standby's memory

The figure is the largest resident size of any node while it did not sit, and that includes dealers who have just handed over. They peaked
at 135 MB too. About 50 MB of each process is shared pages, mostly the program, which a machine holds once.

A second run, with `-many 256` on 8 cores (2d24f88; load average 319, 453), told the two apart. The median standby peaked at 83 MB, and the
largest had 116 MB. All logs agreed. That run was so starved that its p99 was 11 s, and **its handovers paused for 4.0 and 2.2 s**.

## Start-up

A node starts by replaying its log from the last checkpoint but one, and keeps those trades' IDs in memory. 1,367 trades fill neither that
stretch nor any cache, and 134,967 begin to. Both are bounded: the store alone started in 259 ms after 400,000 trades and in 268 ms after
40,000,000 ([journal/storage.md](../storage.md)). A whole node has not been measured over that range.

## Bytes kept

A batch costs every node about 6 KB however few its trades, and a block about 3 KB. Nearly all of it is signatures and column roots that a
receipt or a repair needs, so it was not cut. The bound takes about 90 trades to a batch. At 200 a second through two gateways, that would
have a trade wait up to 0.9 s for its batch. Busy cores make batches larger, so an idle machine may keep more than these figures.

## Overload

**The claim is missed, narrowly.** `TestOverload` failed in all four runs after the last changes. It now meets its limits on memory and on telling
members when to return. These are all of them, each on an otherwise idle 32-core EPYC. During the last, the virtual machine's cores waited 228 s in all for their host, against under 2 s in the others.

| | Wanted | Before (dc93ed2) | dea709c | dea709c | 5b23f86 | 5be602e, as shipped |
|---|---|---|---|---|---|---|
| Offered a second | | 6,732 | 5,318 | 6,636 | 7,577 | 4,815 |
| Saved a second | | 839 | 1,099 | 1,024 | 1,206 | 818 |
| Best 10 s | | 1,346 | 1,393 | 1,327 | 1,515 | 1,166 |
| Mean, of the best | 80% | **62%** | **79%** | **77%** | **79.6%** | **70%** |
| The first 10 s, always the worst | 50% | **43%** | 53% | 60% | 56% | **36%** |
| Failed attempts told when to try again | 99% | 99.8% | **89%** | **82%** | 99.7% | 99.6% |
| Attempts turned away | | 743,000 | 167,000 | 168,000 | 198,000 | 174,000 |
| Peak memory of a gateway, in MB | 1,024 | **2,343** | 884 | 760 | 814 | 754 |
| Reads served | | 8% | 16% | 11% | 11% | 12% |
| Settlement behind, at the most | | 21 s | 6 s | 18 s | 12 s | 7 s |

No run had a violation. Most of the shortfall is in the first 20 s. [The journal](../admission.md#five-times-too-much) has the options tried.

### The test, and the runs before those changes

128 nodes and 2 gateways are held to 8 cores, and the load to others. The rate is raised until the cluster falls behind. Then five times its
best 10 s is offered for a minute, with the reads and settlement of `workloads/peak.json`. The first run below had the idle EPYC to itself (dc93ed2). The other two were side by
side on the busy Xeon (2d24f88), and other work used the same cores: one load process stood still for 9 s, and later for 14.

```
make show ARGS='-run Overload'
make show ARGS='-run Overload -cluster-cores 0-7 -load-cores 8-13'
make show ARGS='-run Overload -cluster-cores 14-21 -gateway-cores 22-25 -load-cores 26-31'
```

| | Wanted | Idle machine; gateways on the nodes' cores | Busy; the same | Busy; gateways on 4 cores of their own |
|---|---|---|---|---|
| Offered a second | | 6,732 | 6,093 | 8,428 |
| Saved a second, in each 10 s | half of the best | **584**, 784, 1,048, 810, 956, 854 | 889, 1,015, 913, 826, 821, 383 | 2,104, 3,137, 2,912, 2,196, 2,518, 1,669 |
| Best 10 s | | 1,346, on the ramp | 1,926, as receipts came in after a standstill; 1,219 on the ramp | 3,353; 1,686 on the ramp |
| Mean, of the best | 80% | **62%** | **42%** | **72%** |
| Failed attempts that were told when to try again | 99% | 99.8% | **92.7%** | **98.8%** |
| Peak memory of a gateway | 1,024 MB | **2,343 MB** | **1,521 MB** | **1,210 MB** |
| Of a dealer; a standby | 1,024; 300 MB | 174; 130 MB | 175; 136 MB | 216; 157 MB |
| Settlement behind, at the most | | 21 s | 39 s | 5.9 s |
| Violations | 0 | 0 | 0 | 0 |

Saving no longer collapsed, but the claim was missed, on the idle machine too, where only 3,332 of 40,067 reads were served. Turning away 743,000 attempts
took cores from the dealers, and the calls waiting to be turned away took the memory. The load keeps at most 65,536
trades in flight, so after some ten seconds it presses with those and their retries. [journal/admission.md](../admission.md#when-reads-come-too)
has the earlier runs, and where the rest of the time goes.

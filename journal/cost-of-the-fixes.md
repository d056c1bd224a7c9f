# What the fixes of the numbered bugs cost

Each file in [bugs](bugs) gives the cost of its own fix. These runs compare all of them together with 1724c7b, in turn, on an otherwise idle virtual machine with 32 cores of an AMD EPYC. Nothing was tuned, and no run had a violation.

## The peak

`sealed-lab run --workload workloads/peak.json --nodes 64 --scale 0.15 --no-taps` offers 3,000 trades a second. Every run saved all 196,406.

| | Median, ms | Slowest 1% of the worst window, ms | CPU a trade in ms: dealers | Gateways | Clients |
|---|---|---|---|---|---|
| 1724c7b | 292, 250, 232 | 1,159, 619, 481 | 5.5, 5.4, 5.7 | 0.49, 0.47, 0.48 | 1.7, 1.6, 1.6 |
| 5459e09 | 311, 294, 277 | 832, 642, 579 | 5.1, 5.0, 5.3 | 0.46, 0.45, 0.46 | 2.4, 2.3, 2.3 |

The median is 20 to 45 ms later, and a client spends about 0.7 ms more on a trade. By their own benchmarks, opening each split ([bug 41](bugs/41-miscomputed-split.md)) takes 0.27 ms of that and the guarded signature ([bug 79](bugs/79-fault-in-a-repeated-signature.md)) 0.07 ms. The rest has not been profiled.

Three more alternating runs compare b7d2950, which has [the cover](bugs/89-dealers-that-were-away.md) and the fixes up to bug 136. Each saved all 196,406 again.

| | Median, ms | Slowest 1% of the worst window, ms | CPU a trade in ms: dealers | Gateways | Clients | Stolen, s |
|---|---|---|---|---|---|---|
| 1724c7b | 303, 260, 220 | 791, 549, 636 | 5.5, 5.5, 5.7 | 0.50, 0.48, 0.47 | 1.7, 1.6, 1.6 | 24, 5, 1 |
| b7d2950 | 502, 374, 359 | 912, 1,005, 788 | 4.8, 5.2, 5.3 | 0.49, 0.51, 0.51 | 2.5, 2.5, 2.4 | 83, 19, 10 |

The median is 115 to 200 ms later, and one run missed the workload's limit of a second by 5 ms. The cover's further round trip and sync are the likely cause. The host also took more CPU from each later run.

## The siege

`sealed-lab run --workload workloads/siege.json --nodes 128 --scale X --no-taps` nearly fills the machine from a scale of 0.15, and the clients run on it too. "Stolen" is the time that the machine's cores waited for their host, of about 5,500 s in a run.

| Scale | Code | Stolen, s | Saved | Median, s | Slowest 1% of the worst window, s | Clients' CPU a trade, ms |
|---|---|---|---|---|---|---|
| 0.11 | 1724c7b | 181 | All | 0.9 | 32 | 2.2 |
| 0.11 | 2770347 | 240 | All | 1.0 | 30 | 3.2 |
| 0.15 | 1724c7b | 16 | All | 0.9 | 15 | 2.0 |
| 0.15 | 5459e09 | 7 | All | 1.1 | 32 | 2.9 |
| 0.17 | 1724c7b | 3 | All | 1.3 | 27 | 2.1 |
| 0.17 | 2770347 | 7 | All | 1.7 | 32 | 2.8 |
| 0.17 | The same without the fix of bug 30 | 2 | All | 1.9 | 27 | 2.7 |
| 0.17 | And without setting aside trades in doubt (bug 29) | 1 | All | 1.4 | 51 | 2.9 |
| 0.15 | 1724c7b | 66, 94, 504 | All, all, 94% | 1.8, 1.1, 31 | 24, 36, endless | 2.1, 2.2, 2.6 |
| 0.15 | 6c887f0 | 397, 750, 923 | 74%, 36%, 37% | 69, endless, endless | Endless | 4.1, 7.4, 5.6 |

Those runs were timed by a lab that counted its own lock as the ledger's wait, and whose clients could queue on that lock until they sent no more ([bug 110](bugs/110-the-lab-timed-its-own-lock.md)). That explains the trades that went unanswered while CPU was stolen. The other cause of the tail is that the machine is full during the handover. Probes showed the busiest and the quietest members waiting alike, so nobody is starved.

The fixes do lengthen the tail on one machine, because a trade costs more CPU and so the machine fills at a lower rate. These runs are of 555d518, which has the fix of bug 110 and [the cover](bugs/89-dealers-that-were-away.md). The lab of 1724c7b still has that bug. Each is one run, and saved every trade.

| Scale | Code | Stolen, s | Median, s | Slowest 1% of the worst window, s | CPU a trade in ms: dealers | Gateways | Clients |
|---|---|---|---|---|---|---|---|
| 0.11 | 1724c7b | 2 | 0.5 | 4.0 | 7.4 | 0.66 | 1.9 |
| 0.11 | 555d518 | 13 | 1.0 | 40 | 8.3 | 0.89 | 3.3 |
| 0.15 | 1724c7b | 2 | 0.9 | 22 | 6.2 | 0.60 | 2.0 |
| 0.15 | 555d518 | 1 | 1.7 | 26 | 6.6 | 0.76 | 2.7 |

At a scale of 0.11 that is ten times the wait. 1724c7b waited 32 s there in the earlier run, so single runs this near the machine's limit say little about the size of the cost.

## The cover, under faults and overload

f59fdd0 is the commit before [the cover](bugs/89-dealers-that-were-away.md). 0650d50 has it, and the later fixes up to bug 137. Each line is one run with 64 dealers and `--no-taps`, on 128 nodes, or on 64 for `peak`. No run had a violation or a failed read.

| Workload and scale | Code | Saved | Median, ms | Slowest 1% of the worst window, s | Gateways' KB a trade |
|---|---|---|---|---|---|
| `slow_dealer`, 0.1 | f59fdd0 | All 131,133 | 289 | 0.9 | 45 |
| | 0650d50 | All | 298 | 0.7 | 60 |
| `dead_third`, 0.1 | f59fdd0 | All 130,846 | 243 | 0.5 | 41 |
| | 0650d50 | All | 392 | 0.8 | 125 |
| `blackout`, 0.2 | f59fdd0 | All 180,162 | 185 | 19 | 50 |
| | 0650d50 | All | 275 | 20 | 66 |
| `peak`, 0.4 | f59fdd0 | 475,521 of 523,335 | 20,639 | Endless | 45 |
| | 0650d50 | 417,719 | 27,720 | Endless | 67 |

`blackout` has no quorum for 15 s. Saving resumed 1.8 and 2.5 s after its partition, and 2.5 s after its loss of power on both commits.

The last pair is an overload: 8,000 trades a second, on a machine that also runs the clients. Both missed the workload's expectations, since trades were still unanswered when the run ended. Saving slowed and did not collapse. It went on at 4,135 trades a second where it had been 4,738, with at most 0.7 s between blocks.

## With a client for each controller

These runs have 64 dealers, 128 nodes, `--real-clients` for 40,000 controllers, `--no-taps` and a scale of 0.05. Each is one run. All saved every honest trade, failed no read and had no violation.

| Workload | Trades | Median in ms: 1724c7b | 555d518 | Slowest 1% of the worst window in s: 1724c7b | 555d518 |
|---|---|---|---|---|---|
| `siege` | 115,317 | 585 | 708 | 6.7 | 6.1 |
| `two_handovers` | 75,296 | 247 | 522 | 2.3 | 4.3 |
| `lockers` | 65,300 | 388 | 519 | 1.2 | 2.1 |
| `complaint_storm` | 65,634 | 225 | 368 | 0.5 | 0.8 |

The lab reported a missed expectation for `siege` and `two_handovers` on both commits, and for `lockers` on 555d518. Each of those runs is over its workload's limit on waits. The run of `siege` on 1724c7b lost 260 s of CPU to its host, and no other lost over 4 s.

## With 600 nodes, and under overload

These compare 356b2db, which has the fixes up to bug 179. Each is one run, and none had a violation. The first two are `sealed-lab run --nodes 600 --dealers 64 --scale 0.03 --no-taps`, or 600 trades a second, which fills over 90% of the machine at its busiest.

| Workload | Code | Saved | Median, ms | Slowest 1% of the worst window, s | Longest gap between blocks, s | CPU a trade in ms: dealers | Gateways | Clients |
|---|---|---|---|---|---|---|---|---|
| `siege` | 1724c7b | All 69,168 | 541 | 6.3 | 3.3 | 19.9 | 1.2 | 2.6 |
| | 356b2db | All | 621 | 6.8 | 3.0 | 20.8 | 1.3 | 3.4 |
| `handover` | 1724c7b | All 69,185 | 365 | 3.4 | 2.0 | 20.1 | 1.1 | 2.3 |
| | 356b2db | All | 512 | 5.6 | 2.5 | 20.5 | 1.2 | 3.1 |

No read failed. All four missed the workloads' limit of 2 s for the slowest 1%, and nothing else.

[`TestOverload`](reports/shown.md#overload) failed on both commits. 1724c7b saved 1,753 trades a second in the flood, which is 82% of its best, where 80% is wanted. 356b2db saved 1,459, or 78% of its own best. Both also missed the 99% of failed attempts that should be told when to try again, with 98.7% and 98.6%. So the fixes cost a sixth of the throughput on eight cores that are overloaded.

# The figures of 0.4.0 on one machine

All runs are of 70ed7ab0, on fresh machines of 32 EPYC cores. The first had no AVX-512 IFMA, and the other two were not checked. "Kept" is the CPU time that the host kept from the machine.
No run was discarded. [performance.md](../docs/performance.md) has the commands.

## Whole deals, against 5ec85734

The builds ran in turn, old first, with 64 dealers and 4,000 real clients. Every deal was saved and heard, with no violation.

| Load | Build | Worst p99 to the receipt, ms | To hearing, ms | From the block to hearing, ms | Calls for a deal | Kept, s |
|---|---|---|---|---|---|---|
| `deals` at 2,000 a second | Old | **1,067**, 410, 387 | 1,567, 649, 573 | 721, 331, 280 | 1.036, 1.004, 1.004 | 3, 1, 1 |
| | New | 632, 412, 380 | 916, 604, 564 | 404, 285, 269 | 1.013, 1.005, 1.004 | 0, 1, 0 |
| `crest` at 3% | Old | **2,080, 1,624, 1,468** | **2,512, 2,153**, 1,935 | 1,175, 956, 648 | 1.11 to 1.12 | 16, 60, 3 |
| | New | **1,159, 1,374, 1,197** | 1,668, 1,858, 1,601 | 712, 821, 687 | 1.10 to 1.11 | 1, 9, 1 |
| `site_outage` at 3% | Old | **3,130, 2,933, 2,671** | **4,049**, 3,412, 3,295 | 2,180, 1,390, 1,273 | 1.10 | 9, 11, 3 |
| | New | 1,631, **2,169**, 1,944 | 1,905, 2,638, 2,639 | 649, 800, 931 | 1.08 to 1.09 | 1, 5, 2 |

`deals` has not changed. `crest` and `site_outage` are better in every run than in any of the old build's, but the host also kept more from the old build. The last pair was the quietest, and has gains of 18 and 27%.
`crest` is worst at its handover, and `site_outage` at the site's return, where single seconds still have a p99 of 2.4 to 2.9 s. The lost office's members heard again after 37 to 39 s in both builds.

At 2,000 a second a deal takes 6.3 to 6.5 ms of CPU in dealers, 0.8 in gateways, 4.9 to 5.0 in clients and 0.54 in the office.

## The highest rate, and an aged index

These ran on the third machine, whose host was busier. Every deal was saved and heard, with no violation. Plain and aged runs alternated.

| Deals a second | Median, ms | Worst p99 to the receipt, ms | To hearing, ms | Dealers' µs a deal | Kept, s |
|---|---|---|---|---|---|
| 2,000 | 325, 252, 246 | 993, 421, 480 | 1,379, 595, 708 | 6,385, 6,399, 6,253 | 11, 3, 3 |
| 2,000, with 200 million aged IDs | 451, 468, 345 | 731, 796, 783 | 1,030, 1,175, 1,133 | 7,079, 7,131, 7,396 | 6, 8, 23 |
| 2,300 | 506, 455, 436 | **1,282, 1,402, 1,022** | 1,516, **2,072**, 1,467 | 5,016, 5,216, 5,077 | 70, 29, 7 |
| 2,600, once | 2,461 | **14,607** | **16,757** | 5,474 | 163 |

**So 2,000 a second is the highest rate that held, where the target was 7,500 with IFMA.** A quiet host might hold 2,300. The load was 6 s late at 2,600, so that run measures the load and the host.

The aged index holds the rate, but dealers take 11 to 18% more CPU, and the median is 40 to 85% longer. The cause was not traced, and the highest rate with that index was not sought.
**A billion IDs were not run,** because one core builds under a million a second. The 4.7 GB were built once, and a change of three lines had the lab link them into each run.
They would fit in memory, so a script dropped their pages from the system's cache every second, with `POSIX_FADV_DONTNEED`.

## Overloads

`make test-collapse` played four scenes at a time, and the host kept 18 s in all. No check found a violation. The limit is 80% of the capacity in the worst 10 s.

| Scene | Worst 10 s | Capacity, a second |
|---|---|---|
| `cpu`, three times | **31, 79, 35%** | 1,558, 1,107, 1,999 |
| `fivefold`, three times | **77**, 81, **75%** | 1,445 to 1,452 |
| `twice-no-roster`, which is [bug 834](bugs/834-a-change-of-roster-in-an-overload.md) | **69%** | 1,636 |
| `twice` | 92% | 1,460 |
| `stall`, after the stall | 103% | 1,460 |

The other eight scenes are judged by their recovery, and passed once each. In `fivefold` the load was 42 s late at its p99, and in the two bad runs of `cpu` 13 and 31 s, so those also measure the load.

31% is the lowest that `cpu` has shown, so both builds then played it twice, side by side on the third machine, from which the host kept 86 s. The old build had 103% of 814 and 86% of 893, and the new one 88% of 917 and 85% of 888.
That shows no difference between the builds, and it is no pass either. **The scene's share follows the capacity that it happens to measure,** which varied from 814 to 1,999, while the worst 10 s stayed between 478 and 876 a second in all seven runs.

# What the fixes of the numbered bugs cost

Each file in [bugs](bugs) gives the cost of its own fix. These runs compare all of them together with 1724c7b, in turn, on an otherwise idle virtual machine with 32 cores of an AMD EPYC. Nothing was tuned, and no run had a violation.

## The peak

`sealed-lab run --workload workloads/peak.json --nodes 64 --scale 0.15 --no-taps` offers 3,000 trades a second. Every run saved all 196,406.

| | Median, ms | Slowest 1% of the worst window, ms | CPU a trade in ms: dealers | Gateways | Clients |
|---|---|---|---|---|---|
| 1724c7b | 292, 250, 232 | 1,159, 619, 481 | 5.5, 5.4, 5.7 | 0.49, 0.47, 0.48 | 1.7, 1.6, 1.6 |
| 5459e09 | 311, 294, 277 | 832, 642, 579 | 5.1, 5.0, 5.3 | 0.46, 0.45, 0.46 | 2.4, 2.3, 2.3 |

The median is 20 to 45 ms later, and a client spends about 0.7 ms more on a trade. By their own benchmarks, opening each split ([bug 41](bugs/41-miscomputed-split.md)) takes 0.27 ms of that and the guarded signature ([bug 79](bugs/79-fault-in-a-repeated-signature.md)) 0.07 ms. The rest has not been profiled.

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

**The slowest trades wait tens of seconds with the fixes and without,** against the workload's limit of 2 s, even at a scale that leaves the machine room. Who waits, and why, has not been found.

An earlier trial of these fixes seemed to double or treble that wait. In these runs 1724c7b ranges from 15 to 36 s, and the fixes from 30 to 32 s, so they neither confirm that nor rule it out. That trial's clients took a write lock after every receipt, which the present fix of bug 12 does not.

**With much CPU stolen, saving collapsed,** and further with the fixes. Those runs lost more CPU than their partners, and came before the fix of [bug 100](bugs/100-unpaced-doubt.md), so they do not show how much of that the fixes caused. A reading of the gateway gives three suspects, none of them tested:

- The fix of bug 30 excuses every wait for a block, also one that the load itself causes.
- The fix of bug 29 reports a trade in doubt to the window as if it were saved.
- Since the fix of bug 65, a cheater who spoils at most 21 shares is no longer throttled.

The next step is to run both commits on a fixed, smaller number of cores.

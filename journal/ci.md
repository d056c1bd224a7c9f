# Scheduling the tests

**The problem.** The suite took 1,821 s at 8315baf, and nothing said where the time went. Its stages ran in series, and most left cores idle. Every test, seed and limit had to stay.

`tools/timed` now records the clock and the CPU of each target. Tests fall into two kinds. Those in simulated time cannot be late, so they can run at the lowest priority beside anything. Those in real time fail when crowded: at a load of about 200, `lab/theft` and a test of the gateway did.

| Stage, on 32 cores with a warm build cache | Seconds | CPU-seconds |
|---|---|---|
| Lint, and compile every raced test | 44 | 648 |
| The workloads, with all simulated tests behind them and their files in memory | 427 | 9,382 |
| Planted bugs, with the small targets beside them | 241 | 2,580 |
| The commands, beside the store's sweeps | 479 | 4,106 |
| The other packages | 160 | 2,012 |

Putting the simulated tests behind the workloads hides about 3,300 CPU-seconds. One queue for everything was rejected, because of those failures in real time.

**A wrong guess** was that the commands would set the fourth stage's length. They took 224 s. The store's short sweeps took 406 s under the race detector, on about four cores, and left the machine 90% idle. So the last two stages became one, in which the commands and then the other packages run beside the store, and its unraced sweeps moved to the third.

The aim of 15 minutes is missed. The workloads, the planted bugs and the raced store take 18 between them, and each mostly waits.

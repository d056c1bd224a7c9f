# 47. A wiped node that was short of CPU swamped itself for minutes

**Status: fixed.**

**Found by.** The check of the promises on real processes, at 1724c7b.

**How it showed.** A review wiped 20 of 128 real nodes, on 12 cores and under load. Some were not ready after six minutes. One had 12,122 goroutines waiting for the fetcher's lock, and 1 GB of memory against the usual 130 MB.

**Cause.** Every answer took the fetcher's lock to say that it had arrived, and again to run a whole step of the scheduler. An answer that waited for the lock counted as late, so another was asked for, and the queue grew.

**Fix.** A request leaves its news in a list, without waiting for that lock. Each step takes in all the news before it looks for late requests, and at most one request waits to take a step.

**Tests.** `TestAnAnswerThatWaitsForTheLockIsNotLate` printed `44 dealers were asked, though the first 22 all answered in time` without the fix. The review played its scenes again with this same change, once, and every node was ready 90 s after its restart.

**The case on real processes.** An independent checker ran 128 nodes with 64 dealers, under 100 trades a second, on 6 cores that other work shared. After four minutes of load every process was killed, and restarted with 20 nodes wiped and 22 rolled back. The first case had 12 cores and 800 blocks.

| Commit | Blocks to fetch | Result | Largest node |
|---|---|---|---|
| 1724c7b | 534 | 20 processes were still not ready after 273 s, when the run was stopped | 833 MB |
| f4a6b57 | 316 | Every process was ready after 102 s | 354 MB |

So the bug showed without the fix and not with it, but the histories differ, and each ran once. A third run, on later code, was to match the longer history, and was stopped unfinished. It had made only 177 blocks, and before any fault saving paused several times, once for 78 s. The machine was overloaded, with a load average of over 700 on 32 cores; no other cause was ruled out.

**Cost.** None.

**Attempts to break it.** An independent review ran 10,000 searches of every kind through a real fetcher under the race detector, in simulated time, with callers that give up and peers that fail, lie or stall at the moments when requests become late. Every search ended, and nothing was left in the window. So no news was lost between steps.

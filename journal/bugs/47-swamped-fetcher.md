# 47. A wiped node that was short of CPU swamped itself for minutes

**Status: fixed.**

**Found by.** The check of the promises on real processes, at 1724c7b.

**How it showed.** A review wiped 20 of 128 real nodes, on 12 cores and under load. Some were not ready after six minutes. One had 12,122 goroutines waiting for the fetcher's lock, and 1 GB of memory against the usual 130 MB.

**Cause.** Every answer took the fetcher's lock to say that it had arrived, and again to run a whole step of the scheduler. An answer that waited for the lock counted as late, so another was asked for, and the queue grew.

**Fix.** A request leaves its news in a list, without waiting for that lock. Each step takes in all the news before it looks for late requests, and at most one request waits to take a step.

**Tests.** `TestAnAnswerThatWaitsForTheLockIsNotLate` printed `44 dealers were asked, though the first 22 all answered in time` without the fix. The review played its scenes again with this same change, once, and every node was ready 90 s after its restart. That run was not repeated here.

**Cost.** None.

**Attempts to break it.** An independent review ran 10,000 searches of every kind through a real fetcher under the race detector, in simulated time, with callers that give up and peers that fail, lie or stall at the moments when requests become late. Every search ended, and nothing was left in the window. So no news was lost between steps. The case of 128 real nodes was not run again.

# 1760. Watchers never return to an office that is slow to catch them up

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** An office with 4,000 watchers was restarted. It had two cores and a database 10 ms away, so it made 45 pages a second. About 1,950 watchers returned in 45 s, and none in the next 200 s, while the office said that it was ready.

**Cause.** A watcher that waits for a page gets no pong, and dials again after 40 s. A worker's call for a page runs under the worker's context, so the abandoned page is still made. Once the queue is 40 s long, every page is for a caller who has left. With no worker, all returned.

**Fix.** None yet, and none was tried. A worker's call should end with its watch, and pings should be answered meanwhile. `service.Returned` has the same mistake.

**Test.** `TestNoPageIsMadeForAWorkersWatcherThatHasLeft`, which is expected to fail.

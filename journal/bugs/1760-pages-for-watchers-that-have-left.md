# 1760. Watchers never return to an office that is slow to catch them up

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** An office with 4,000 watchers was restarted. It had two cores and a database 10 ms away, so it made 45 pages a second. About 1,950 watchers returned in 45 s, and none in the next 200 s, while the office said that it was ready.

**Cause.** A watcher that waited for a page got no pong, and dialled again after 40 s. A worker's call for a page ran under the worker's context, so the abandoned page was still made. Once the queue was 40 s long, every page was for a caller who had left. With no worker, all returned.

**Fix.** A worker abandons its call for a page, or for the trades that have returned, when the watch ends. A watcher that waits has its pings answered, so it keeps its place.
Those pongs count the wait as staleness. Otherwise an office whose pages hang would keep members that another office could serve.
New watchers wait in their own process, which asks for 64 first pages at a time. So a busy member's later pages do not stand behind the whole crowd.

**Cost.** One more goroutine for each page.

**Test.** `TestNoPageIsMadeForAWorkersWatcherThatHasLeft`, `TestAWatcherThatWaitsForAPageIsToldHowLongItHasWaited` and `TestAWatcherThatHasArrivedDoesNotStandBehindACrowd`.

# Hearing at the office

**The problem.** On [the grid](the-grid-with-room.md) a deal was heard 715 ms after its block, and up to 14 s after it once a site was lost, while the offices had a third of their cores idle. The lost office's members heard again after 74.5 s. Nobody had traced either.

## The office alone

`TestHearingAtAnOfficeAlone` runs real books on SQLite, real files of proofs and real workers, beside 50,000 watchers on sockets. Every 175 ms it gives them a block of 3,500 deals among 200,000 members, of whom the nth is an nth as busy as the first.
After 10 s, 16,667 more members come over within 10 s, and catch up from the beginning. A loop of 50 µs stands for opening each trade, which is under half of what the grid took. There is no ledger, and the members read their frames and verify nothing.

All figures are from six cores of a shared Xeon, **which the members' handshakes used too.** None of this has run on the grid.

**The floor** is about 45 ms for the median deal. A block takes about 350 ms of CPU to open, judge and store, so half of it is through after 30 ms on six cores. A commit takes 10 more, and a push 5.

| The median deal and the slowest 1%, in ms since the block | Committed | In the news | Read by its member |
|---|---|---|---|
| Before any change, in calm | 106 and 145 | 120 and 172 | 128 and 181 |
| While others come over | 280 and 574 | 305 and 631 | 320 and 639 |

**So the watchers' side was not what waited.** From the news to the member takes 8 to 15 ms, for 13,000 pushes a second on a quarter of a core. What runs in series is the one writer, and newcomers delay everybody by slowing it:
their pages share SQLite's locks with it, and their handshakes share its cores. [The office's one writer](the-offices-one-writer.md) has the changes to the commit, the news and the pages, **which make nearly all of the gain below.**

| Read by a member who was current, in three turns | Median, ms | Slowest 1%, ms |
|---|---|---|
| Before, in calm | 146, 122, 144 | 241, 168, 208 |
| After | 70, 77, 100 | 113, 134, 259 |
| Before, while others come over | 1,912, 189, 2,796 | 3,115, 375, 4,655 |
| After | 120, 156, 429 | 264, 399, 824 |

In two turns of three the old build fell seconds behind, as it did on the grid.

## The changes on the watchers' side

| Change | Its own gain |
|---|---|
| No page is made for a watcher that has left, pings are answered meanwhile, and a crowd waits in its own process ([1760](bugs/1760-pages-for-watchers-that-have-left.md)) | 4,000 watchers return to a slow office in 108 s, where half never did. |
| Hellos are answered in order, few at a time, and dropped when they are too old ([1821](bugs/1821-a-crowds-hellos-kept-an-office-from-admitting.md)) | A starved office goes on admitting, where it stopped for good. **Current members gain nothing that we could show.** With all newcomers dialling within 2 s, their median was 411 ms without turns and 589 with them. With fewer pages at once and the members at the lowest priority, it was 184 and 166. |
| A worker takes all the news that it lacks in one call | Not measured. It took one for each round trip, so by reading it would fall behind whenever calls took longer than commits, and commits are now more frequent. |

**Wrong guesses.** We expected the workers to bind: by the lock that all of a process's watchers share, by opening a file for each push, by decoding all the news, or by running on one thread. A worker's profile has 30% in the collector, 23% in decoding and 30% in pushing.
Together they are too small a part of the wait, so they were left alone. Lowering the workers' priority would protect the writer, but would starve pushes on any machine that the office shares, so it was not tried.

## Hearing again after a lost office

The 74.5 s were 40 s of silence, up to 30 s of a random wait, and by subtraction about 4.5 s for the handshake and for catching up at an office that was behind.
But members ping at different moments, so finding out already spreads them over 30 s, and the wait spread them a second time.

| Option | Verdict |
|---|---|
| Ping every 20 s, and wait up to 10 s | 40 s too, but with half as many pings again for ever, and three times the rate of dials when an office closes its connections. |
| Drop the wait after silence, and nothing else | In Go, silence was counted from the last frame. A new roster sends every member a pong at one instant, so all would dial together 40 s later. |
| **Each connection draws the phase of its regular pings, and the wait ends when one of those would have gone unanswered** | Built, in Go and in TypeScript. It sends no more pings. |

On real processes, with 200,000 members on the roster, about 2,000 watchers reached their office through a proxy, which was then paused. They had all connected a few seconds before.

| Seconds until they had a watch at the other address, in one run each | The first | Half | The last |
|---|---|---|---|
| 0.4.0 | 33 | 49 | 65 |
| Now | 10 | 25 | 40 |

TypeScript's part has unit tests and its tests against an office, and was not timed.

**What it costs.** After silence, members dial at the same even rate as before. After an office has closed its connections, the first seconds have about 1.4 times that rate, by arithmetic.
A watch in Go that has caught up now gives up if a regular ping brings no bytes in 10 s, even if it heard a trade just before. On a link slower than 13 kbit/s one record of TLS can take that long. It then dials again, and has 40 s while it catches up.

## What stands in the way

- A block's trades come at once, and opening them takes most of the 70 ms. Only less arithmetic or more cores would shorten that.
- Newcomers still double the wait on six cores. Each takes about 0.75 ms in a worker, most of it TLS, and 0.3 ms in the first process.
- A member's watch verifies in series, and opening alone takes 114 µs for each trade of a burst. The busiest member of the grid has a twelfth of the deals on each side, so it probably sets the slowest 1%. That was not timed here.
- The metric `sealed_office_age_seconds` now has the stages `published` and `handed`, so the next run on the grid will say whether workers keep up there.

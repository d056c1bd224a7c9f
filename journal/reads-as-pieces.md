# Why a stream's reads are not pieces

## The problem

[One scheduler](rosters-in-pieces.md) was to replace every downloader, and leave less code. Members still fetched dealers' answers, blocks' bodies, the registry and committees whole.
The stream's window and its timing of answers had 424 lines, by far the most that could go. So reads were moved first.

## The options

Each figure is the median time of a settlement in simulated time, over 8 to 32 runs, half by frames and half by Connect. Bold figures fail their tests.

| Case | At 119f89c | A. Pieces | B. Pieces, interval of 8 s | C. A window by rate | D. Chosen |
|---|---|---|---|---|---|
| 256 kbit/s, six gateways | 129 s | 126 s | 134 s | 138 s | 132 s |
| Beside two gateways that hang | 311 s | 253 s | 255 s | 252 s | 314 s |
| An entry takes the link three minutes | 392 s | **times out in 4 runs of 8** | 397 s | **1,108 s** | 392 s |
| A fast link, answers 6 s late | 30 s | **366 s** | 48 s | 57 s | 30 s |
| Two liars answer 6 s late, at worst | 6 s | 5 s | **12 s** | 6 s | 6 s |
| 1,024 small trades, answers 3 s late | 27 s | **3,093 s, 1,024 reads** | **225 s, 1,024 reads** | **39 s, 259 reads** | 27 s |

- **A** made each read a piece of one transfer, and read an entry of over 128 KiB trade by trade ([the patch](prototypes/reads-on-pull.patch)). The scheduler's window grows only with pieces that take under an interval, and a gateway waits up to 3 s for silent dealers.
  It also left out what a race does beside hedging: refusals, seals, fallbacks and reports of delay.
- **B** cures the window, and then each liar costs 8 s. Two separate intervals would probably cure both, but not the size of a piece: each read makes a gateway ask 22 dealers, so a fast link needs whole entries, and a slow one cannot carry them. Choosing takes a measure of the link, which is the code that was to go.
- **C** kept the race, and took the scheduler's rule in bytes: twice what was lately verified, with no estimate of latency. It carried three times the bytes in the third case, probably because answers that share a slow link end together, and look like a burst.
- **D** keeps the window. Each attempt now times its own calls, and the race passes on the winner's timing. Two types and their lock went, and 57 lines. Silence is now that of all the Ledger's sockets, so a member's other calls can make the link seem busy.

A first form of D also forgot the latency between answers. It passed every test. New cases with uneven delays of 4 to 8 s and of 6 to 9 s then took 58 and 84 s, against 39 and 48. With the memory they take 40 and 50 s. Those cases are not among the tests.

## What was not built

These are judged by reading.

- **The registry** has no downloader to delete. Its 38 lines verify one answer inside another call's attempt.
- **Pages of committees** form a chain, so only one is ever wanted. Each gateway names its own goal, which a thief can forge, so a shared transfer needs a goal and a verdict for each source. That is about as much code as `standBack` and `seekAnchors`, and its hedges would copy whole pages.
- **Blocks' bodies** use the same window as reads, so moving them alone deletes nothing.

## Size

The method is that of [the last count](fetcher-traces.md#size).

| | 8315baf | At that count | At bb23ca9 |
|---|---|---|---|
| Lines of `client` | 5,737 | 6,648 | 6,630 |
| Of those, its downloaders and its streams' window | 941 | | 648 |
| Its named durations | 18 | 15 | 15 |
| Lines of `fetch`, `follow`, `catchup`, `pull` and `rosters` | 3,162 | 4,465 | 4,432 |
| Their named durations | 41 | 43 | 43 |
| Lines of the TypeScript client | 4,172 | 5,346 | 5,350 |

**The aim of fewer lines is missed, and so is that of fewer durations in the code that fetches.** The last column includes other changes than these.
The method leaves out multiples of other durations, and [the cure for long round trips](round-trips-over-a-second.md) added one of those.

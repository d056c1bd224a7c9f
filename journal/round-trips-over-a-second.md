# Round trips of over a second

## The problem

In `siege`, seven dealers send everything a second late. [On the grid](slowest-dealer.md) such a dealer fetched no block for 25 s once it had missed one.
Seven real nodes in simulated time showed the same, and worse: the dealer never caught up, and after a restart it never voted again. A trace of each request gave three causes.

1. A question about a dealer's height failed after exactly 1 s, so the survey never heard anyone.
2. A link counted as long only if its round trip was under 1 s. Every answer therefore looked like overflow, and the window stayed at 32 KiB. Ranges of one block filled that, each asked for twice, and manifests got almost no room.
3. A link that had been short kept its quick timings for ten minutes, and one of those is enough to deny that it is long.

The first guess was that the 1 s timeout was all of it. With only that cured, the dealer still gained one block a second of the ledger's eight.

## The changes

None adds a message. A late answer about a height now counts, for up to 5 s. A link may be proven long up to 2 s. And when the window is at its smallest and no dealer has lately answered within 1 s, the quick timings are dropped and pieces count as timings. The proof still takes f + 1 dealers.

| Seven real nodes, one run each | Before | Now |
|---|---|---|
| Sends take 1 s; level after a partition of 6 s has healed | 274 blocks behind after 32 s, and losing | 16 s |
| The same; voting again after a restart | No block in 25 s | 9 s |
| Sends take 1.5 s; after the partition, and after a restart | As at 1 s | 22 s and 13 s |
| Sends take 1.9 s | No block | No block. By reading, no handshake ends within its 5 s |

The first row's figure for before is with late answers already counted.

The simulator of catch-up then had a standby among 64 dealers, whose round trip grew suddenly, on a link of five times the ledger's growth. Each row has four runs: with no liars, and with 21 of three kinds.

| Trades a second | Round trip | Blocks behind after 120 s, before | Now | Most behind |
|---|---|---|---|---|
| 500 | 1 s | 593 to 618 | 11 to 29 | 149 |
| 500 | 1.5 s | 598 to 618 | 19 to 40 | 149 |
| 20,000 | 1 s | 589 to 593 | 17 to 30 | 243 |
| 20,000 | 1.5 s | 594 to 596 | 27 to 39, and **151** beside liars that trickle | 296 |

On four real processes, the lab slowed one dealer by 1 s for 42 s, and restarted all four. That dealer caught up in 9.6 s. With eb1716c it took 37 s, until the fault had ended. Each build was timed once, on a crowded machine.
`make test-narrow` passed all six cases afterwards.

## What failed

Pieces first counted as timings whenever the last five were slow. `TestASlowPoolDoesNotTurnToItsDealer` then had dealers send 4.69 copies of the ledger, where it allows 3.2: servers that are slow passed for a long link.
A prompt answer to any small question in the last 10 s now rules that out, and they send 3.00 at most, as before.

## What is left

Recovery takes 30 to 70 s with 64 dealers, of which the proof takes 20 to 40. Asking all dealers for their heights at once would shorten that, but it sends more when things are slow, and was not built.
A round trip that grows to less than 1 s is still learned only after ten minutes. Nothing was run on the grid.
`TestANodeWithNoConnectionsFillsALongAndFastLink` still fails, for [the reason given earlier](fetcher-traces.md#what-is-left).

# From a block until the office has its trades

**The problem.** At full size a deal was heard 715 ms after its block's time, where 160 would do. After a backlog it was 7 to 14 s, while the office had idle cores. This entry is about the office's stream, up to the opened trade.
[The office's one writer](the-offices-one-writer.md) goes on from there.

## Where the time went

The lab's checker runs the same stream as an office, and the grid's reports give its worst lag in each second. At `crest` that was about 500 ms from the receipt, so the stream had over half of the 715 ms.
In `halt` it was at most 3.1 s, while watchers were 14 s behind. So **the backlog's lag was mostly after the stream,** and my first guess, that reads yield to trades there, was wrong.

`TestHearingOnNoisyHosts` runs real nodes, gateways and the SDK in simulated time, at four sites 30 ms apart. Most hosts answer late by a mean of 10 ms, three in ten by 30 and one in ten by 100, in spells of 150 ms.
That gives a receipt 139 ms after its block, where the grid had 130. CPU and bandwidth take no time in it.

| Medians at 64 seats and 20 gateways, in ms from the block's time | Before | After | Floor |
|---|---|---|---|
| The receipt, which has 25 ms of the member's link | 139 | 140 | 71 |
| The office has the block and its manifests | 296 | 147 | 46 |
| It has the trades | **602** | **249** | 76 |
| The same, p99 | 861 | 543 | |
| The trades, as a site is lost: median and p99 | 647 and 2,217 | 381 and 1,243 | |

Each column is one run. "Before" is 1b390441, and "after" is that with only this entry's changes. The floor is the three trips of a block's votes, and one round trip to a threshold of dealers, since a site has only 16.
On quiet hosts the stream took 136 ms, and now takes 78.

There was no poll or timer to speak of, no attestation is waited for, and entries were already read side by side. **The time went into waiting for the slowest of many,** three times over.
A block went to the office only with twenty manifests, each from a random dealer. Each read waited for all of its 22 dealers. And the stream yields in order, so a block waited for the slowest of the gateways that its reads had gone to.

## What each change gained

These ran at 31 seats and 12 gateways, with noise on the nodes alone. Each row is one run of 20 s, and includes the rows above it.

| Means, in ms | Block and manifests | Trades | Reads of dealers |
|---|---|---|---|
| Before | 186 | 319 | 8,987 |
| A read lingers for 1 ms, and not 30 | 176 | 269 | 9,138 |
| Manifests come from the dealer that brought the block | 150 | 262 | 8,969 |
| A fresh batch is asked of a fifth more dealers | 130 | 187 | 10,621 |

The last row cannot have moved the first column, so one run's noise is about 20 ms. It comes from the gateway that the office happens to draw.

- **The linger** let single reads share a packet. Those have long gone in lists, so it delayed only offices.
- **The dealer that won the race for a block** is near, awake, and has its manifests. A liar can win it and then stall, but the fetcher asks another after 250 ms to 1 s and avoids that one, as before.
- **Spare reads** cost 18% more answers, which is about 0.5 KB a trade for each office. They stop when the reader is eight blocks behind, the gateway is overloaded, or reads take over 400 ms. So less is sent when things are slow.
  An earlier hedge was the alternative. It was not built, since it sends more because of slowness, and costs a further round trip.

With noise on the gateways too, the office's luck decided more than anything else. These runs lasted 14 s.

| Means, in ms | Block and manifests | From then to the trades |
|---|---|---|
| Before | 454 | 338 |
| With the three changes above | 190 | 125 |
| Entries go to the quickest gateways, in two runs | 366 and 181 | 110 and 85 |
| Pages too, in three runs | 151, 174 and 168 | 118, 101 and 81 |

A client never compared gateways, so that no liar could attract it by being quick. A busy stream now does. It times pages and entries apart, and keeps trying others, so a liar keeps either only while it is quick with that.
A liar can still delay one page and a few entries in each minute, until they are hedged. Before, it had its share of all entries, and with luck all pages.
Those three runs tried pages only at gateways within 1.5 times the quickest. A near liar could so have kept all others from being tried, and the rule is now the quicker half. The first table has that form.

**Opening.** An entry was opened on one core, and entries took the cores in the order of their arrival. Now runs of at most 128 trades take all cores, the oldest entry first.
In `BenchmarkRead`, 256 trades took 101 and 103 µs each on four cores, and now take 58 and 61. On one core they took 114 and 98, and now 89 and 87.

## On real processes

`crest` ran for 22 s at 500 deals a second, with 16 dealers, eight gateways, four sites, 1,000 clients and a handover. All of it shared six cores of a busy machine. The two builds of the first table ran in turn, and no run had a violation.

| In ms, three runs each | Before | After |
|---|---|---|
| A gateway's wait for manifests, mean | 37, 37 and 34 | 12, 6 and 6 |
| Its read of a batch, mean | 69, 69 and 67 | 43, 41 and 38 |
| From the block until the office has the trade, mean | 188, 252 and 183 | 155, 140 and 135 |
| From the block until it is heard, median | 262, 305 and 261 | 227, 203 and 198 |
| The same, p99 | 475, 670 and 529 | 454, 453 and 379 |

The dealers took 4.4 to 5.0 ms of CPU for a deal before, and 4.5 to 5.0 after. The gateways took 1.5 to 1.6 in both.

An office with empty books and no watchers, on four cores, read 110,164 deals from seven dealers. The new build also has that day's changes to the commit, and the gateways were new in both.

| In turn | Deals a second | Cores in use |
|---|---|---|
| c989c740 | 27,400, 25,500 and 24,300 | 3.6, 3.5 and 3.2 |
| After | 30,600, 27,500 and 28,400 | 3.7, 3.6 and 3.5 |

So nothing in the stream runs in series when it catches up. A threshold of 22 costs more than that of three, and was not timed so.

## Behind full gateways

This is [bug 1800](bugs/1800-offices-starved-behind-full-gateways.md). `go test ./client -run Unluckiest -v -noisy-entries 1200` offers 40 entries a second to eight gateways that together serve 20, and shed what has waited for 6 s.
A stream that read in order, and wasted nothing, would have a median wait of 15 s and a p99 of 30.

| Ranges over three to five runs | Median, s | p99, s | Reads |
|---|---|---|---|
| Before | 32 to 45 | 43 to 75 | 1,610 to 1,670 |
| No later entry starts while a refused one is unserved | 42 to 52 | 58 to 68 | 1,620 to 1,660 |
| [That, and the window of bytes is cut to what is in use](prototypes/hold-later-entries.patch) | 43 to 46 | 59 to 62 | 1,610 to 1,660 |
| That cut alone | 28 to 36 | 39 to 57 | 1,570 to 1,660 |
| Instead, the number in flight halves | 21 to 46 | 37 to 60 | 1,370 to 1,410 |
| And a shed entry goes to the head of the queue | 24 to 30 | 38 to 68 | 1,480 to 1,580 |
| And a gateway that lost to a hedge is left for 10 s, not 60 | 21 to 26 | 32 to 41 | 1,420 to 1,600 |
| **And the member's window at that gateway stays open** | 17 to 23 | 31 to 40 | 1,350 to 1,460 |

Holding later entries back let the gateways run dry, and then sent 256 at once again. The window of bytes aims at 5 s beyond the latency, which is just where gateways shed, and it forgets a cut with the first prompt answers.
Only a trace showed the last two causes. The stream ended up using three gateways of eight, and one entry waited 29 s for a turn that newer calls kept taking.

I first tried to repeat this with 64 real dealers on six cores. That starved the load too, and its entries were too small to fill a gateway's queue.

## What stands in the way now

- **The block itself** reaches a gateway about 115 ms after its time on noisy hosts, which is nearly half of the 249 ms.
- **A read takes about 100 ms there, where 30 would do.** It needs 22 of 26 dealers, and each must have the block first. Reading before the seal would open trades that may never be saved.
- **A block's trades come at once.** 4,000 of them take eight cores about 60 ms to open and judge, by arithmetic from 125 µs each. Only smaller blocks shorten that.
- **When a site falls silent,** more dealers hang than there are spares, so reads wait for the hedge of 300 ms until the gateway has ranked those last.
- **At a handover,** the entries in flight are read again through the vault, and their blocks are confirmed after that and not beside it. That is one more round trip for a block or two, and was left.
- **Dealers without room** still put an office behind, since reads yield to trades.

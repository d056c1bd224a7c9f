# Twenty gateways, and hosts that stall

## The problem

On a grid of 600 nodes, 20 gateways and four sites, a save's median was 0.9 to 1.1 s at any rate, against a floor of about 230 ms. The median machine lost a quarter of its CPU to its host in its worst 10 s, and a tenth of them lost over half.
Machines mostly waited. These are a batch's means, in ms:

| From its beat until it is built | Until its deliveries leave | Until a quorum of acks | Until its block |
|---|---|---|---|
| 305 | 185 | 327 | 393 |

A healthy dealer took 9 ms for a column and 84 for an ack. Three of the gateway's rules took the hosts' stalls for a queue, and each answered in a way that made the wait longer.

| Rule | What it did |
|---|---|
| The beat stretches for a standing delay | It sat at 400 ms. All 20 gateways then sent 12 MB each at one instant, and that burst was delay enough to keep it there |
| A stretched beat holds 20 seats in reserve | It asked 44 dealers and needed 43, so each batch waited for the second slowest |
| A late answer halves the limit in flight | Gateways ended with limits of 396 to 1,217, where their load needs about 900. Trades waited at the gateway for dealers who were idle |

## The options

`make test-noisy-hosts` plays whole nodes in simulated time: 64 seats at four sites, two gateways and 400 saves a second. Each host is late by a random time that changes every 150 ms.
It has no CPU or bandwidth, so it shows no burst. It gave 200, 580 and 397 ms for the last three stages above. Each row is one run of 3,231 saves, so differences under a tenth mean little. [The switches](prototypes/noisy-hosts-trials.patch) are kept.

| Build | Median, p99 in ms | From sending to a quorum | Verdict |
|---|---|---|---|
| Before | 1,295, 2,800 | 781 | |
| A beat of 200 ms, and 20 in reserve | 1,231, 1,783 | 810 | |
| That beat, and 10 in reserve | 1,008, 2,103 | 561 | |
| That beat, and no reserve | 976, 1,580 | 552 | The last ten seats gain nothing |
| A spare's second relay is asked once the first is slower than most, with 20 in reserve | 1,264, 2,320 | 767 | No clear gain, so it was left out |
| The same with 10 | 988, 1,616 | 547 | |
| A reserve that shrinks for stragglers, unless trades queue | 1,235, 1,850 | Not taken | **It hardly ever shrank,** since the stalls themselves passed for that queue |
| **It shrinks unless there is an overload** | 1,049, 1,542 | 622 | Kept. With two gateways the beat is still 400 ms here |
| **That, and the controller is not told of the wait for stragglers** | 1,091, 1,988 | 614 | Kept. When the stalls began, trades had waited 1.1 to 1.9 s at the gateway for about five seconds. They now wait 0.65 s at most |

A straggler shows as a gap between the first 22 acks and the last of the 43. A queue makes both late. At first the reserve gave up any seat, and `TestStragglersDoNotSwampAReserveThatIsBehind` showed that slow dealers then fell 6 s behind.
In the pipeline's own model the change takes the median from 461 to about 340 ms, for 8% more unsealing. It can cost up to 30% more, and liars can bring that about, as they already could by answering late.

## The beat of a crowded ledger

By the grid's profiles a batch as such costs a dealer about 3 ms. Twenty gateways at 100 ms are thus 0.6 of a core on each, and 600 syncs a second. So a ledger whose blocks list 14 batches for each beat keeps to 200 ms,
and goes to 400 only for a queue of 1.5 s. A gateway's own busy machine no longer counts there: the grid's were 60 to 70% busy, which is the very line at which it took the dealers to be short of CPU.

Against 400 ms, that should take 100 ms off the wait for the beat, up to 100 off the wait for a block, and half off each burst. It should cost the dealers about 0.5 ms more for each deal. On quiet hosts it adds 50 ms to the median, and halves the batches.
**All of that is arithmetic.** Twenty gateways were not simulated.

## After a burst

[At a handover](a-handover-at-the-crest.md) a burst of 2 s took the beat to 400 ms, and 32 blocks then passed before it was short again, which is 9.6 s. Four blocks in a row now halve it, if each was prompt enough for the shorter beat. That takes 2.4 s in the model, and was not run on real processes.
Judging those four by the ordinary limit failed `TestTheBeatStretchesOnlyForAStandingQueue`: a queue that just doubles the beat then halved it again at once.

## What is left

- Spares are fetched for nine batches in ten, because some seat always signs late. That is a third trip, and it waits for the slowest of several relays.
- A block waits for its proposer's host, twice for the 43rd dealer, and for the block before it.

# The small grid

## The questions, written before the first cluster

One machine measures its own clients above 3,000 deals a second, and its 64 dealers share their cores and pay nothing for a network. So it cannot answer these.

1. At a handover, do members wait for a round trip, for bytes or for CPU?
2. Beside 21 dead dealers, where does a pool's one core go?
3. After the changes to hearing, spares, blocks and the handover, what do `crest`, `site_outage`, `halt` and `dead_handover` take, beside the old build on the same machines?

The smallest cluster that gives each dealer a machine has 64 of one core, four of four cores for the gateways, one of eight for the offices, and eleven of eight for 20,000 real clients and the check.
Pools have two nodes. `crest` is played at a fifth of its rate by a tenth of its members, with its four sites and offices. `dead_handover` has one site and 6,000 deals a second, kills 21 dealers at 20 s, and calls a round at 50 s.
`halt` has the same load, and cuts off 30 dealers for 45 s. The machines' traffic goes through tunnels that use their own cores, so a packet costs more here than on a real network.

## The first cluster

It ran c989c740, which is release 0.4.1, for 32 core-hours. Each line is one run. All saved and heard every deal, with no violation.

| Run | Median, ms | Worst p99, ms | Block to heard, median ms | Longest standstill, s | A pool's core: programs, kernel, stolen, idle |
|---|---|---|---|---|---|
| [`crest`, 4 gateways](reports/many-machines/nineteenth-crest.json) | 704 | 2,273 | 581 | 1.2 | 30, 35, 9 and 25% |
| [`crest`, 20 gateways](reports/many-machines/nineteenth-crest-20-gateways.json) | **7,331** | **25,077** | **73,824** | **10.0** | 39, 37, 17 and 5% |
| [`dead_handover`, 4 gateways](reports/many-machines/nineteenth-dead-handover.json) | 4,692 | **80,397** | 1,827 | 2.4 | 32, 28, 9 and 30% |

- **At the handover, members wait for the dealers.** Saving stood still for 1.2 s, and the waits stayed raised for 3 s. The clients were 65% idle and at most 2 ms late at their p99, and the handover's notes came to 200 KB. So it is neither the members' CPU nor their bytes.
- **Twenty gateways overwhelm a pool of one core at any rate.** We had expected that run to resemble the full grid. But a hundred batches a second cost the whole core, even at 1,000 deals a second. One height reached round 18, and offices read almost nothing for a minute.
  So the cost that binds a small dealer is that of a batch, and not of a trade. The beat went by the count of gateways, and knew nothing of the dealers' room.
- **Beside 21 dead dealers the capacity fell to about 4,200 a second,** which is under the load. The busiest members then queued inside their own SDKs, and a tenth of the deals waited over 23 s there. An earlier run of 1d8d69dc on other machines had a worst p99 of 22 s.

## The second cluster

It had the same shape, and took 115 core-hours. "Old" is 1d8d69dc. "New" is 6dbd90a2, which has the changes to [reading](hearing-a-block.md), [the office's writer](the-offices-one-writer.md), [its watchers](hearing-at-the-office.md), [the beat](the-beat-and-the-block.md), [spares](spares-from-next-door.md), [gatherers](gatherers.md) and [the handover](the-seconds-of-a-handover.md).
It lacks the testers' later fixes. These are all the runs, and the number gives their order. All saved and heard every deal, with no violation. Waits are in ms, and a worst p99 is that of the worst 10 s.

| Run | Build | Receipt: median | Worst p99 | Heard: worst p99 | From the block to hearing: median | Its worst p99 | Stolen from the offices' machine |
|---|---|---|---|---|---|---|---|
| 6, [`crest`](reports/many-machines/twentieth-crest-before.json) | Old | 688 | 2,217 | 2,678 | 496 | 996 | 0% |
| 1, [`crest`](reports/many-machines/twentieth-crest-1.json) | New | 655 | 1,673 | 3,826 | 579 | 2,358 | 20% |
| 10, [`crest`](reports/many-machines/twentieth-crest-2.json) | New | 672 | 1,829 | 2,653 | 436 | 1,108 | 3% |
| 2, [`crest`, 20 gateways](reports/many-machines/twentieth-crest-20-gateways.json) | New | 4,516 | 14,586 | **129,108** | **87,609** | 122,870 | 5% |
| 12, [`site_outage`](reports/many-machines/twentieth-site-outage-before.json) | Old | 842 | 4,725 | 12,907 | 645 | 10,020 | 2% |
| 5, [`site_outage`](reports/many-machines/twentieth-site-outage-1.json) | New | 727 | 2,463 | 5,268 | 547 | 3,464 | 10% |
| 13, [`site_outage`](reports/many-machines/twentieth-site-outage-2.json) | New | 881 | 4,315 | 4,757 | 531 | 2,386 | 10% |
| 7, [`dead_handover`](reports/many-machines/twentieth-dead-handover-before.json) | Old | 1,533 | 10,803 | 11,221 | 960 | 3,284 | 1% |
| 3, [`dead_handover`](reports/many-machines/twentieth-dead-handover.json) | New | 1,285 | 5,743 | 6,297 | 655 | 1,898 | 8% |
| 8, [`dead_handover`](reports/many-machines/twentieth-dead-handover-ahead.json) | New, with [wishes ahead](prototypes/wishes-ahead.patch) | 1,536 | 10,357 | 11,504 | 756 | 2,183 | 3% |
| 11, [`halt`](reports/many-machines/twentieth-halt-before.json) | Old | 2,244 | 71,338 | 72,180 | 1,516 | 4,125 | 2% |
| 4, [`halt`](reports/many-machines/twentieth-halt-1.json) | New | 1,839 | 72,613 | 80,783 | 2,416 | 11,906 | 13% |
| 9, [`halt`](reports/many-machines/twentieth-halt-2.json) | New | 2,260 | 72,579 | 74,468 | 1,234 | 4,087 | 1% |

**The gains are much smaller than in simulation, and no limit was met.** The hosts' noise is as large as most of them. We played the new build first and the old one later, and the offices' host was noisy at first, so we repeated three runs. They should have been in turn from the start.

- **What seems real.** Through a lost site, hearing's worst p99 fell from 13 s to about 5 s in both runs, although the new build's offices had the noisier host. `crest`'s worst p99 fell by a fifth in both runs. A gateway's peak through `halt` fell from 2.35 GB to 1.88 and 1.90.
- **What is not shown.** `crest`'s median is the same within the noise, and so is hearing after `halt`. The old build's 22 s in `dead_handover` and 14 s in `halt` were measured on other machines, and here it has 11 s and 4 s.
  The new build's two runs of `dead_handover` lie far apart, and the only difference that we made should have helped the worse one. So neither its gain nor any harm from wishes ahead is shown.
- **What it cost.** In `crest`, dealers sent 69 and 76 KB for a deal, against 63, and took 4 and 11% more CPU. Probably that is the fifth more dealers that a fresh batch is read from, for each of five readers.
- With 20,000 members, the lost office's members heard again after 39 to 41 s in both builds. The old wait grows with the roster, so the gain would show only at full size.

### Where the time goes

These are the new build's `crest`, in run 10. The floors are [those of the full grid](the-grid-with-room.md#crest).

| A deal's steps, in ms | Typical | 90% | 99% | Old, typical | Floor |
|---|---|---|---|---|---|
| The members sign and split | 2 | 2 | 5 | 2 | 1 |
| From the first call to the last | 0 | 0 | 901 | 0 | 0 |
| From the last call until its block is proposed | 443 | 684 | 975 | 475 | 120 |
| From then to the receipt | 199 | 299 | 400 | 186 | 90 |
| From that block's time until it is heard | 436 | 648 | 1,108 | 496 | 160 |

A batch took a mean of 102 ms for its signatures, 254 for its acks, and 250 more for its block. An office had a block's list at a mean age of 189 ms, its trades at 362, their commit at 406, and had handed them to its watchers within 1 ms more.

| Percent of the median machine's cores | Computing | In the kernel | On disk | Taken by the host | Waiting |
|---|---|---|---|---|---|
| A pool | 31 | 36 | 1 | 10 | 21 |
| A gateway's | 20 | 25 | 0 | 3 | 52 |
| The four offices' | 36 | 14 | 0 | 3 | 46 |
| The clients' | 21 | 8 | 0 | 2 | 69 |

The slowest seconds are those after the closing, when 11,000 deals were refused once, and those after the round was called.

### What stands in the way

1. **This grid's pools are four fifths full, where the full grid's are half idle.** So it measures queues for a core, and cannot show what less waiting gains. The shorter beat, which is the largest gain in simulation, needs 14 gateways and dealers under half busy, so it never came on here. Only the full grid can judge the target.
2. **Twenty gateways still overwhelm dealers of one core.** Saving now stands still for 4 s at most, against 10, and the longest beat is reached. But the pools stay 98% busy, and gateways shed half of the reads, so the offices fall 2 minutes behind.
   [Sending the oldest reads first](bugs/1800-offices-starved-behind-full-gateways.md) did not cure that, because reads yield to trades for as long as the dealers have no room.
3. **Beside 21 dead dealers the worst seconds are the first five,** when saving falls to a third and leaves a backlog that the rest drain slowly. That dip was not traced.
4. **After a halt, one office on eight cores barely follows 17,000 deals a second.** On a quiet host most of its delay lies between listing and reading, while a fifth to a half of its machine is idle. That was not traced.
   When the host took an eighth of the machine, every function took about half as long again, and the queue stood before the one writer.
   We guessed that the writer waits behind the goroutines that open trades. A trace of 3 s on the quiet host showed it waiting for no lock, and did not bear that out.

## Overloads after these changes

Several of the changes send more, each from a budget, so all of `make test-collapse` was played on 758a09f3, on one machine that others were using. Ten scenes of thirteen passed, as with 0.4.0, and the same three missed: `fivefold` with 64%, `twice-no-roster` with 73%, and `cpu` with 52%.
`fivefold` had never been so low, so it was played again on a quiet machine, twice with each build and all at once. It kept 80 and 83%, and 1d8d69dc kept 84 and 87%. In all four the worst 10 s were the first of the overload. So the new build may be a few points worse there.

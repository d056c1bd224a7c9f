# Keeping ordering live beside liars

## The problem

An independent review of 55a26c1 stopped ordering for minutes with 21 liars on a perfect network. They showed a quorum of prevotes to one honest dealer and voted nil to the rest.
That dealer locked, every later proposal was one prevote short, and nobody learned why. Tendermint is live because a polka spreads during a wait for precommits that grows.
[We had removed both](silent-proposers.md): a "hopeless" round ended at once, and a polka was sent only on request. Neither shortcut had an argument.

The review tried a first cure, and a second one proposed six rules with an argument. The six rules, the simulator's design and fourteen of its liars are theirs.
What we changed, and why, is [below](#where-we-departed-from-the-six-rules). The rules as they stand are in [the specification](../docs/spec/ordering.md#timeouts).

## Options

The longest wait of a batch, in seconds of simulated time, at 64 seats with 21 faulty and four of those in a row. One seed each, and a block interval of 100 ms.

    go test ./internal/node/order -run Scenario -v -scenario '[{"Seats":64,"Seed":1,"Attack":"hoard","Row":4,"Seconds":4}]'

| The faulty seats | Old rules (bd432d4) | First cure (b5cbab6) | **Chosen** (c0492e1) |
|---|---|---|---|
| None | 0.14 | | 0.14 |
| `mute`: paused, with links up | | 0.31 | 0.45 |
| `locker`: hidden locks | halt: 164 honest rounds lost | 0.30 | 0.63 |
| `siege`: dead, slow and lying | | 0.73 | 0.97 |
| `late`: empty blocks, just in time | | 1.65 | 1.10 |
| `commit`: use up every wait, then decide | | 3.15 | 1.60 |
| `hoard`: hold a seal back | | 8.00 | 1.61 |
| `locker`, and an honest dealer 150 ms slow | | 1.40 | 1.09 |
| `late`, and an honest dealer 150 ms slow | | 6.70 | 1.53 |
| `late`, and an honest dealer 400 ms slow | | 6.92 | 2.95 |
| None, but work suddenly takes 300 ms a step | | 7.29 | 2.50 |
| KB/s sent by a dealer, with no faults; beside lockers | 199; 1,240 | not run; 1,721 | 246; 376 |

The first cure is faster against the three mildest attacks, and five times slower against the worst. It has no argument either, so it was removed in 94c908a.
The new rules cost a quarter more bytes in calm, for the seal that each proposer relays.

## Where we departed from the six rules

The review's rules have two configured bounds, of 10 ms each, and named their price: with work ten times the bound, a stall of 4.5 s that returns whenever the timeouts halve.
We wanted no setting at all.

| Change | Evidence |
|---|---|
| **Spend the whole budget.** Four faulty turns may take 2 s, so Δ is 30 ms and E is 80 ms. | With E = 90 ms, `hoard` took 2.07 s. Three sites, and 100 ms to check a block, lose no honest round. |
| **Stretch by the fastest of the last six rounds.** The review rejected measured delays because liars can shrink them. As a mere floor they cannot hurt, and a minimum needs six faulty turns in a row to raise it. | At 16 seats with sudden work of 300 ms: 2.5 s and 6 rounds lost, once. Without: 6.5 s and 18 rounds, and again after each halving. The price is rows over six: 23 s for a row of 21, where 0.4 s a turn would give 9 s. |
| **Wait for prevotes until the proposal's own deadline,** while a block can still get a polka. Otherwise 21 early nil votes leave the slowest honest dealer 60 ms more than the median one. | Beside one dealer 150 ms slow, at 7 seats: no round lost, against 8. A liar could use up that time anyway. |
| **Charge a repeated turn for the time that it has had.** The review passed over only turns that had ended. Our liar `replay` shows a hoarded seal just before the next turn ends, and has that turn again. | 2.02 s when a repeated turn kept at least V; 1.66 s when it is passed over once less than V is left (16 and 13 seats). It is still the worst liar: 1.82 s at 64. |
| **Announce a seal that came after its round failed,** and not only one of an older turn. | `commit` fell from 1.99 to 1.60 s, of which the smaller E explains 0.08. Without it `replay` takes 2.17 s. |
| **Keep two old shortcuts, now with an argument:** a short wait for a silent proposer, and none after a polka for no block. Our longer timeouts made them matter. | `mute`: 0.45 s against 1.09. `dead`: 0.15 against 0.36. |
| **Check the header's turn, and keep the polka with the spare block.** A locked block used to be proposed again without its polka. It would now be refused for its old turn, and allowing old turns lets liars hide missed ones (`rewind`). | With the check taken out, no batch is ordered in three minutes beside one slow dealer. |
| **Stop the level at 6,** not 24. | By arithmetic: a spell in which every block is refused would otherwise leave timeouts of weeks for one paused proposer. |

## Wrong guesses

- **We stretched only the wait for proposals at first,** so that lockers could not cost more on a busy machine. On 64 real dealers, on a machine with six times more work than cores, votes took 200 to 500 ms.
  The fastest dealers left each round before the slowest had precommitted, seals came up to 12 rounds late, and the level rose only after half a lap. In the simulator, stretching both (c0492e1)
  cut the lost rounds from 12 to 4 with votes of up to 150 ms, and from 5 to 1 with 60 ms. The longest wait went from 4.4 to 3.7 s and from 1.6 to 1.9 s, and with 300 ms from 7.7 to 10.1 s.
- **We thought that two copies of a locked block were enough.** The simulator halted in 19 of 200 seeds when it cut a dealer's power as it locked, and also removed its log. One part was a bug:
  a lost copy was never written again, so two single faults in a row did the same (6c70d38). The other we first called a limit, since the cure is one more sync on every block,
  and we made the simulator do one harm at a time. That was wrong, and is [undone](#attacked-independently).
- **The test of growing timeouts did not need them to grow at 64 seats,** because the stretch covered its slow dealer. That dealer is now 1.8 s slow, not 1 s.

## On real processes

`lockers.json` cut down to 16 dealers, 5 lockers and 200 trades a second, with both builds side by side on a machine with a load average of 100 to 190 on 32 cores:

| | Median wait | Worst window's p99 | Blocks in 40 s | µs of dealers' CPU a trade |
|---|---|---|---|---|
| Old rules (bd432d4) | 1,657 ms | 6,942 ms | 62 | 26,995 |
| New rules | 174 ms | 2,150 ms | 270 | 8,638 |

Both missed the workload's 2 s, and we did not find the cause of the new rules' one gap of 2 s ([a likely one](#attacked-independently) was found later). A second run of them, with another draw and a log of each round, had a p99 of 514 ms.
With 64 dealers on that machine, before the wait for votes stretched, the workload failed outright: a median of 10.7 s, and 4% of trades unanswered.
After that change, at a load average of 105 to 165, it passed in its one run: a median of 406 ms, a worst window's p99 of 1,495 ms, and every trade saved. The load differed too, so the change may not be the only cause.

That run's log of rounds shows a weakness that is still there. An honest proposer that must first get a liar's locked block decided is charged that time when it has its turn again, and on a busy machine
what is left is sometimes too short. Not charging it would let a liar in a row have every turn twice.

### At full size, on a machine with nothing else to do

    sealed-lab run --workload workloads/lockers.json --dealers 64 --scale 0.05 --json     # add --seed N for a new seed

This is the whole workload with taps: 64 dealers, 21 lockers from second 15, and 1,000 trades a second, on a 32-core EPYC without AVX-512. These are all the runs, in order.
Steal is the share of the cores' time that the host gave to other tenants.

| Rules | Seed | Saved | p50 | Worst window's p99 (limit 2,000 ms) | Slowest trade | Longest gap between blocks | Lies told | Steal |
|---|---|---|---|---|---|---|---|---|
| Old (bd432d4, with the liar of 189aeaf) | 21 | **34,493 of 65,300** | | **never** | | about a minute | | 7.5% |
| New (abb1c63) | 21 | all 65,300 | 290 ms | 1,161 ms | 1,288 ms | 968 ms | 9,403 | 0.1% |
| New | 7121 | all 65,549 | 337 ms | 1,324 ms | 1,530 ms | 1,012 ms | 8,215 | 1.5% |
| New | 9342 | all 65,546 | 321 ms | 1,198 ms | 1,359 ms | 681 ms | 8,633 | 0.7% |

The new rules passed all three times, with no violation. Before the lockers begin, each second's p99 is 200 to 300 ms, and afterwards mostly 500 to 700.

Under the old rules saving stopped at 31,212 trades, which is about second 36 of the load, and none was saved until after second 95. We stopped that run after 190 s, during its checks,
so its figures are from the load's log and it has no report. Its host was also the busiest of the four. That is unlikely to explain a halt: 55a26c1 saved every trade at three times the rate [with 16% of steal](one-machine.md#against-55a26c1).

## What CometBFT checks again (2186952)

These follow an independent review of the engines on offer. Its keys used to accept every signature. They now look it up among those that passed our batch check, and verify any other.
Its priorities are set from the draw, so it checks whose turn it is. Failures are told by the error's type and by its goroutine ending, not by the text of a log line.
Its limits are written out and a block's ID is pinned. We stay on v0.40.1, which is patched. The review measured v0.38.27 at 40% more CPU, and we did not try to remove that.

## The fixed cost of a block

`BenchmarkCommittee`, 64 engines in one process with real syncs, in core-seconds a block. The machine was overloaded, so only runs that are side by side compare.

| | Before | After (3660915) |
|---|---|---|
| Links in memory, two pairs of runs at the same time | 0.495; 0.493 | 0.436; 0.438 |
| Links over TLS, two pairs of runs one after the other | 0.83; 2.02 | 0.94; 2.00 |
| MB allocated | 64 | 61 |

So the engine itself is 11% cheaper, and over TLS the machine's noise hides that. Each height used to create a log, sync its folder, list that folder twice, delete the last log, and create the spare file again: a tenth of the profile. Both files are now written over.
Every sync of data stays. What is left in a profile with links in memory: signatures 14%, a debug string that CometBFT builds for every vote whether or not it is logged 7%,
starting an instance 7%, syncs 8%, and the collector 9%. No signature is checked twice, and none after its quorum.

**Not built: sending round 0's votes through the proposer.** Links over TLS cost as much as all the rest, and an independent review measured a gain of 0.21 core-seconds a block.
But it adds two hops, 40 ms across three sites, and there is no setting to turn it off there. It also takes away the direct votes from which a dealer learns who is silent, who holds a block,
and who voted twice. When CPU is short there are 2.5 blocks a second, so it would free half a core to one core of 32. It is the next thing to try if that matters.

## Attacked independently

A model that had not written this part read it against CometBFT's source, and added liars and faults to the simulator. Figures are simulated time.

**Broke, and cured:**

| Attack | Before | Cure | After |
|---|---|---|---|
| A dealer loses power as it locks, and its log is lost too. The test had been narrowed to one of these harms a crash. | With both again, 13 of 200 seeds halted for good. Damage is likeliest at a loss of power, and the dealer is back and honest, so it is not one of the f. | The spare copy is synced before the signing record takes the lock. Two files take turns, so a torn write cannot harm the last lock's copy. It costs a fifth sync a block in the engine, before the precommit. | 0 of 200. [LocksHoldThroughCrashesBesideLiars](ibft-tests.md) also tears the disk after every write and sync, and requires a spare for the lock that is left. |
| `anchor`: beside one slow dealer, liars get a block locked early in each height. When the timeouts have grown enough, that old block is decided, and its header takes the level back down. | The climb was repeated for each faulty turn, so the stall grew with n²: 68 s at 16 seats and 171 s at 31, where other liars cost 17 and 29 s. | A dealer keeps its own count of missed turns while turns are being repeated. | 16 and 28 s, and 62 s at 64 seats. [OldBlocksDoNotHoldTheTimeoutsDown](ibft-tests.md). |

Merely carrying the last height's level forward was considered, and not built: liars would end each height just before the next rise. Against the count that was built, they can still choose
where to end each height. By a rough estimate that gains them a factor of three, and no simulated liar does it.

**Broke, and now stated as limits:**

- **Liars can cancel the stretch** with one quick block in six rounds (`quick`). A dealer that is 400 ms slow then costs 13 s at 64 seats, and not the 3 s of the table above.
- **One honest dealer's outage beside liars raises the level,** and they use up the longer timeouts while it falls. After 30 s of it, at 16 seats, the level was 4 and a batch waited 7.2 s.
  They cannot keep it up ([LiarsCannotKeepTheTimeoutsUp](ibft-tests.md)).
- **A proposer without work has half of P,** because it is woken only by a Status. The argument had left that out. With work at one dealer alone, a row of three `late` liars held a batch for 2.4 s.
  With 80 ms to compose and to check as well, 1 to 6 honest turns were lost in 20 s and batches waited up to 4 s, but the level did not rise.

**The gap of 2,150 ms** cannot be traced, since that run kept no log of rounds. The simulator gives such gaps with no defect, though. With its 16 seats and 5 lockers, over 40 s and four seeds each:

| Votes take up to | Work takes up to | Longest wait | Honest turns lost |
|---|---|---|---|
| 35 ms | 50 ms | 1.1 to 1.5 s | 5 to 9 |
| 85 ms | 100 ms | 2.2 to 3.2 s | 3 to 6 |

Five lockers make every honest vote necessary, so a machine with five times more work than cores is outside the bounds from which the 2 s follow.

    go test ./internal/node/order -run Scenario -v -scenario '[{"Seats":16,"Seed":1,"Attack":"locker","NoiseMs":80,"Heavy":20,"Jitter":true,"Seconds":40}]'

**Held.** No run had a fork, a double vote or a vote against a lock. These were checked by reading only: records of an earlier height in the reused log are dropped by their height, wherever they lie;
a stale spare cannot match the lock's ID, which covers the height; a height keeps one early proposal a seat, 42 MB from 21 liars, and a relayed block only if it has a quorum;
and a lying gateway can delay a dealer's `HasWork` by at most 0.5 s, which the first Status ends.

**A flaky test.** [RotOneBitAndADealerSignsTwice](ibft-tests.md) needs a lone dealer to prevote for its own block. When a sync took over 220 ms it prevoted for none, and the test waited in vain.
It now makes clusters until it has that starting point, and checks all that it did before.

**A planted flaw was caught only by luck.** Without the announcement of a late seal, `replay` took 1.85 to 2.01 s in runs of one seed, against a limit of 2 s. `oust` now has a limit of 1.645 s:
it took 1.61 s in each of 170 runs, and takes 1.67 s without the rule. With the rule, `replay` took 1.61 to 1.91 s in 200 runs.

# What the grid's tails wait for

## The problem

[The eleventh cluster](grid.md#the-eleventh-cluster) missed its targets in five workloads. Its records of every process, second by second, show why.

| Workload | What the slowest trades waited for |
|---|---|
| `dead_third` | CPU. The one machine whose records were not fetched had four live dealers, and was 87% busy with 10% stolen. Another, with one dealer, had 0.2 to 0.7 cores idle. So no window bound. |
| `lockers` | Blocks, 0.4 s on average against 0.07 in calm. And one gateway, whose host took 4.7 of its 8 cores: its acks took 578 ms, and the other five's 118 to 166. It kept its 7,500 connections. |
| `complaint_storm` | Two gateways that lost 3 to 5 cores, and load that began up to 1.3 s late. A dealer's ack took 11 ms, as in calm. |
| `siege` | Fourteen spares a batch and lost turns, and then the 20 s after the handover, when three machines had almost no idle time. |
| `peak` | Load machines. Of the seconds that were looked at, those with a p99 near 1 s had trades that began 0.4 s late. Most of the others had 390 to 700 ms. |

A calm trade's 291 ms are about 50 for the beat, 8 to build, 70 for both trips and 75 for the block. The rest is at the controller, with its proof of the tip. Dealers' own work and syncs are only 15 ms of the two trips.

## Benching a proposer

**This was taken out,** because both of its runs on the grid were worse than the one without it. Its last version never ran there, and that is the run to make next. [This patch](prototypes/benched-proposers.patch) has what the section describes, with its tests.

With it, a dealer [wishes past](../docs/spec/ordering.md#changing-rounds) a seat that has timed out, until it sees that seat vote or make a block. The seat keeps every ninth turn, so benched seats seldom waste two turns in a row.
Each dealer judges for itself, and no message or header changes. A seal lacks at most n − q seats, so no more are ever benched. A pass sends what a timeout would have sent.

A cell has a batch's median wait and its p99, in ms. Each is the median over seeds 401 to 405, which no tuning used, in the simulator's scenario `loaded`: 64 seats for 90 s.
*Light* has `Starved` at 5 ms and `Full` at 60, which gives lockers about the grid's wait for a block. *Starved* has 15 and 120.

| | Light, before | After | Starved, before | After |
|---|---|---|---|---|
| 21 lockers | 407; 1,318 | **282; 929** | 950; 6,586 | 768; 6,586 |
| 7 dead, 14 slow | 309; 968 | 270; 723 | 817; 2,864 | 807; 2,235 |
| 7 dead, 7 slow | 177; 559 | 163; 434 | 398; 1,101 | 380; 821 |
| Framers, of whom 3 abstain | 240; 1,022 | 223; 930 | 524; 2,315 | 518; 2,067 |
| `mix` | 454; 2,206 | the same | 1,780; 13,834 | the same |

The first version counted only votes in seals, and [kept distant seats benched](bugs/249-distant-seats-stayed-benched.md). Emptying the bench when over half of the seats had timed out added nothing to that cure.
On the tuning seeds, one run of the first version beside 14 slow dealers had a p99 of 1,412 ms, where the old rule's worst was 991.

The first version also ran in 64 real dealers, on a 32-core EPYC: 38 s of `lockers` at 1,000 trades a second, with the liars from second 2. The builds took turns, every trade was saved, and no check failed.

| | Before | After |
|---|---|---|
| Core-seconds lost to the host | 43, 134, 227 | 225, 5, 23 |
| Median, ms | 405, 441, 590 | 395, 209, 203 |
| Worst window's p99, ms | 1,543; 3,406; 5,905 | 4,840; 950; 1,112 |

The host spoilt three of the six runs, so the fair comparison is the first of one build with the last two of the other. Those had their worst window in the first lap, and afterwards no second's p99 was over 0.55 s.

**It helps against seats that are slow or do not vote, and not against a liar that knows the rule.** That one votes once a lap, or seals an empty block at the last moment.
Nor does it help in the first lap, which sets the p99 on starved machines. So [bug 202](bugs/202-limits-that-cometbft-met.md) stays as it was.

**Its cost.** An honest seat that times out, and is too slow for every later seal, can lose its next turn too. If its votes come over a block late, it keeps only one turn in nine. A lost turn ends no row of liars, so across the end of a lap a row could pass f blocks.
A handover's deadline counts on that bound. So the bench is off while a handover has winners, and gains nothing then.

The simulator passed with `-full` and 1,500 seeds of chaos, and so did 90 s of new storms.

| Other designs, not built | Why |
|---|---|
| Headers say whose turns failed | A locker's block is sealed in the next honest turn, under the locker's turn. The ledger would praise the liar. |
| A proposer keeps the turn while it does well | An empty block looks like doing well. A row of liars would last as many times longer as a turn has blocks. |
| Bench a seat that times out, even if it signs | A liar evades that just as cheaply, and honest seats would stay benched after every busy spell. |
| Pass over all bystanders, once a third of them have timed out | It would shorten the first lap. But liars choose who signs their seals, and so could join their rows at will. |

### On the grid, and the long turns

The first version's first run of `lockers` on the grid fell into [the old loop](slow-rounds.md), with a p99 of 18.7 s. Two machines had four dealers and two had three, and they had under 0.2 cores idle in most seconds.
The fall came in the first lap, before any seat's second turn: three heights in a row took over ten rounds each, at a wait of 210 ms. Slow signers then cost 1 GB of spares a second, and honest turns failed even at 1 s.

The records did show a flaw. A benched seat kept every *eighth* turn, and those are the long ones. Three of them, of 3.5 to 5.5 s, ran to their ends. Nine is prime to eight, so a benched seat now gets few of them, and still some.
A cell has a batch's mean wait and its p99 in seconds, beside 21 lockers for 150 s. Each is the median over seeds 501 to 506.

| `Starved` and `Full`, ms | No bench | Every eighth turn kept | **Every ninth** |
|---|---|---|---|
| 15, 380 | 3.2; 11.4 | 2.9; 9.5 | 1.9; 7.7 |
| 30, 250 | 4.6; 12.2 | 4.4; 11.9 | 3.5; 10.7 |
| 45, 380 | 26; 40 | 23; 41 | 20; 28 |

Both figures were lower than with no bench in all 18 runs. The loop itself remains. A seat that times out at 1 s is still taken to need only 1 s, so on such machines little but the long turns succeeds.

**The one pair on the grid went against the first version.** On those machines, the build with no bench had a median of 926 ms and a worst p99 of 6.4 s. The first version had 2,935 ms and 8.9 s.
Both lost turn after turn from second 16 to 25. The old build was then out by second 31, and the other only by 65, after five long turns of 2.6 to 4.9 s.
The old build's load ran up to 3.5 s late in those first seconds, and its blocks were half as late when the wait grew. By the count of rounds, only one or two turns had been skipped when the runs parted. So chance may explain it, but one pair cannot show that.

## What lost

### A beat that ignores the gateway's own use of its machine

In the worst seconds of `siege`, two gateways sat at a beat of 400 ms, on machines that they alone had made two thirds busy. That rule was meant for dealers that share the machine.
[This patch](prototypes/beat-ignores-own-cpu.patch) applies it only if other processes do most of the work. The builds took turns on an idle EPYC without IFMA, for 20 s of `peak` with no settlement. One gateway had one core, and 16 dealers shared eight with the load.

| Trades a second | Median in ms, without | With | Worst p99, without | With |
|---|---|---|---|---|
| 3,000 | 337, 311, 309 | **246, 192, 206** | 3,321; 916; 741 | **737; 512; 480** |
| 3,700 | 1,759; 507; 478 | 1,362; 419; 433 | 3,572; 1,036; 877 | 2,470; 983; 935 |
| 4,400 | **3,817; 1,059; 904** | 4,218; 3,137; 1,925 | **5,466; 1,860; 1,494** | 6,195; 5,705; 2,934 |

Dealers paid 9 to 20% more for each trade. I had given them too few cores, so the last two rows show what that does when they are short too, as they are in `siege`. It was left out.
With six gateways the cost may be smaller, since blocks follow the shortest beat anyway. The better design is for dealers to say in their acks that they are short.

### One checker for a batch's spares

Each of 21 spares encodes the fingerprint and hashes the roots again. [Doing that once](prototypes/shared-column-checker.patch) took a trade's checks from 1.85–2.15 to 1.61–1.74 µs in batches of 333, and from 1.38–1.63 to 1.36–1.40 in full ones.
That is half a percent of a dealer beside 21 dead. In the grid's profiles of such dealers, unsealing is 28%, checking spares 8%, writing them 9%, the links 14%, the collector 6%, reads 5%, and columns for dead seats' pools 5%. No large part can go.

### Dead seats that pass for indulged

Two seconds after 21 deaths, the wait fell from 1.0 s to 0.4 or 0.5 s at nearly every dealer, in two runs on the grid. By reading, the cause is this. Passing over a dead seat needs the slowest dealer's wish.
If that takes longer than the wary wait, the dead seat counts as [indulged](ibft-waits.md#what-failed), and so as a possible liar again.

A trial did not count an absent seat's skipped turn. Beside 21 dead, on six seeds each of four kinds of slowness, the median p99 fell by at most 7%, which is within the noise.
It would also let each liar of a row be indulged by another dealer. It was left out.

## Wrong guesses

- That the worst of `lockers` was ordering's alone. In its first seconds the p99 was three times the median, where the ninth cluster's was one and a half.
- That `dead_third` was held by the gateways' two unacknowledged batches. The machine that I first read was not even the slowest.

## What is left

- In all three of those runs of `lockers`, the wait stayed at 210 ms for 8 to 10 s, until 33 seats had timed out. That onset alone misses the target on crowded machines.
- Members stay with a gateway that is three times as slow as the others. That set or raised the p99 of three workloads.
- Below 21 unsigned seats, [coded columns](slowest-dealer.md#what-the-promise-demands) would take six sevenths off the spares of `siege`.

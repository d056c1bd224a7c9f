# Votes go to all

## The problem

A trace of a lone save at d4cfc1f8 showed 17 one-way delays, and five of them were ordering: the proposal, the prepares to the proposer,
their quorum back, the commits, and the seal back. Between sites that are 40 ms apart by round trip, five delays are a whole beat of 100 ms.
A certificate therefore also waited for the block before its own.

Collecting votes was chosen in [ibft](ibft.md) to save messages. Dealers now send prepares and commits to every seat, so a block takes
three delays. [The specification](../docs/spec/ordering.md#where-votes-go) has the rules. No message, signature or file has a new format.

## What it gains

Each pair below is one build, and differs only in `collect_votes`.

| Median and p99 of a save, in ms | Collected | To all |
|---|---|---|
| Whole nodes in simulated time: 64 seats, three sites 40 ms apart, syncs of 3 ms, 100 saves a second (`make test-far-sites`, one run of 1,019 saves) | 293, 379 | **202, 270** |
| Real processes: 16 dealers on four cores, four sites 30 ms apart, 100 a second, three alternating runs of 15 s | 242, 346; 236, 302; 247, 369 | **231, 344; 213, 284; 204, 276** |
| The same with 31 dealers and one site | **151, 743; 204, 458; 150, 314** | 295, 971; 244, 654; 264, 683 |

The first row was 461 and 582 ms at d4cfc1f8, where each save also began with a proof of the tip. The real runs shared a busy machine, and their load was up to 116 ms late.

A lone save over links of 20 ms takes 11 delays and 5 syncs in a row, or 9 and 4 if its batch is small enough for one trip to the dealers.
With collected votes it takes 12 or 13 delays. It is 12 when the gateway gets the block from the proposer, which has the seal first.

## What it costs

| For each block at 64 seats | Collected | To all |
|---|---|---|
| Messages | 315 | 8,253 |
| Their bytes, without framing and TLS, in the first run above | 0.51 MB | 1.85 MB |
| CPU of all 64 engines, with real links and signatures (`BenchmarkCommittee`, three alternating runs) | 0.18 to 0.21 s | 0.53 to 0.63 s |

At ten blocks a second, each dealer thus spends about 6% of a core more, and sends 1.7 Mbit/s more before framing. That does not grow with the trades.
It is nothing for a dealer with its own machine, but 64 dealers on one machine lose nearly four cores, and gain no time.
So votes go to all by default, and clusters that `dev up`, `demo` or the lab lay out with one site set `collect_votes`.

**No more signatures are checked.** A dealer used to check the proposer's quorum in one batch. It now checks its own in one batch, once 43 votes
have come, and checks neither later votes nor the proposer's copy. In a profile, sockets and TLS took most of the added time.
The state machine without its signatures took about 6% of the whole, so I left it alone. The remaining cost is one write and one read for each vote,
and only fewer votes on the wire would cut that. Sending each vote to one relay at each site would, at the price of a relay that can lie. It was not built.

## What liars gain by being sent votes

With collected votes, only the proposer could make a quorum. Now 21 liars can add their votes to the first 22 honest ones, and show the result to whom they like.
That cannot fork, since no rule of safety asks who gathered a quorum. It can cost honest turns, in three ways that were found one after another.

| Attack | Found by | Cure |
|---|---|---|
| They show the prepares to the proposer alone. It then gathers none, and so sends none, and a dealer whose votes are collected never locks. | A review of the prototype | The proposer sends on every quorum of its round. |
| They show the seal to a slow dealer that has not committed, directly or as a block that it fetches. It moves on, and the others lack its vote. This works even if all vote to all. | Reading, and then the simulator | That dealer sends the seal to the proposer. |
| They have a dealer commit before it has prepared, and then show it the seal. The proposer lacks its prepare. | Spin, in the cure for the second | The dealer does so unless it has cast both votes. |

These are ten seats for 6 s, with three liars and three dealers that check slowly, from `TestLiarsThatGatherQuorumsCostNoHonestTurn`.
Liars that only withhold their votes from a proposer that collects give a median of 310 ms and a p99 of 480 ms, and no honest turn is lost.

| Rule taken out | Median and p99, in ms | Honest turns lost |
|---|---|---|
| The proposer sends on prepares, with one dealer's votes collected | 980, 1,600 | 6 |
| A dealer that owes a vote sends the seal, with all voting to all | 360, 630 | 6 |
| It does so for a fetched block too | 350, 630 | 6 |

With all the rules, no turn is lost under any mixture of settings, at 10 seats or at 64. One dealer whose votes are collected does forfeit most of the gain beside 21 liars:
the median is 260 to 310 ms, where it is 210 to 240 ms if all vote to all.

Earlier builds lack the first cure, so votes are collected in every epoch before version 4.

One case is left, by reading. A dealer that catches up by two blocks or more in one step does not know who proposed the last, and sends no seal. The others then learn of it by asking, which can take a wait.

## Options that were not taken

- **Choosing by the measured round trip.** Dealers would differ, and the round trip grows with load, so an overload would treble the CPU of ordering.
- **Making a seal without its block.** Commits can overtake a proposal, and the dealer would then fetch a block that is already on its way. It waits for the block or for the proposer's seal.
- **Asking for the seal whenever a seat votes at a later height,** as a dealer does for other messages. One that is a little behind would ask 63 seats, and get 3 KB from each.
- **Counting the signers of the proposer's seal too, when a dealer decides who is a bystander.** A dealer's own seals hold its nearest 43 seats, so I feared that a far site's turns would be cut to 210 ms beside liars.
  I built that, and compared it in 18 scenarios at 16 to 31 seats, with a far third whose turns need well over 210 ms. It gave at most 4% more blocks and saved one turn in all, so it was taken out.
  Lockers can no longer waste their turns by hiding prepares, and one block of a bystander restores the turns of all of them.

The test of that far third did find [bug 872](bugs/872-a-block-sealed-late-taught-no-wait.md). At 64 seats it now gives these, over two minutes:

| Beside | Collected: median, p99 in s; honest turns lost | To all |
|---|---|---|
| 21 lockers | 1.14, 4.9; 21 | 0.76, 1.1; 1 |
| 4 liars that lock a dealer at the last moment | 0.97, 4.9; 25 | 0.78, 1.8; 3 |
| 21 liars that vote promptly and waste their turns | 1.54, 4.4; 15 | 0.75, 1.1; 1 |

## How it was checked

- `model/gather.pml` searches one round at four seats under every mixture of settings, in 690,225 states, and loses the turn with each of four rules taken out.
  `model/ibft.pml` already let a dealer see any votes that exist. It now also forks if a dealer gathers prepares or commits of different rounds.
- 600 seeds of chaos, in which each dealer draws its setting at each start, gave no fork or halt through 34,542 crashes.
- Every older scenario of the simulator passes with `-voting 'to all'`.
- The seeded search draws the share of nodes that vote to all. A plan that was printed earlier has no such field, and replays with collected votes.

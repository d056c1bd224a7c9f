# Ending the collapse under overload

## The problem

With 600 nodes, 40,000 real clients and no fault, 8315baf saved 23% of `peak`. Receipts rose to about 17,000 a second, fell to about 100 by second 36, and stayed there.
On the same machines 1724c7b had saved everything. Each fix in between was right alone, and none had been tried at that size.

The trigger was that a trade had become dearer to deal, so the peak was now an overload. Four loops then made the overload feed itself:

1. **Slowness fetched the roster.** A stuck call asked for the tip, learnt of a roster, and downloaded 3.6 MB over the uplink that trades needed. Rosters were about 54 of the 93 GB that gateways sent.
2. **Hedges and refusals spread to every gateway.** Connections reached their limit, were closed, and were dialled again. Handshakes took 30% of a gateway's CPU.
3. **The window could not close** below 2,048 trades, however little of the link was left.
4. **Late signatures added bytes,** 4.8 KB a trade for each late seat, which made more seats late.

All four break one rule, which is now the design: [nothing sends more because things are slow, except from a budget](../docs/spec/overload.md). This entry is about the gateway's part in the first three, and about a fifth loop in reads.

## The reproduction

`make test-collapse` plays a small copy: 7 dealers, 4 gateways and 3,000 real clients. Each gateway has an uplink of 40 Mbit/s, and files for half of the clients.
Before any cure it gave this, in one run each on four shared cores:

| Scene | Capacity a second | Worst 10 s, of the capacity | Saved | Also |
|---|---|---|---|---|
| `twice` | 1,147 | 33% | 50.3% | 1.84 trades dealt for each receipt; 42,605 new connections |
| `cpu` | 1,588 | 33% | 55.7% | |
| `twice-no-roster` | | 0% | 14.1% | |
| `calm-no-roster` | | falls to 0 | 42.2% | The load was under the capacity |

Settlement is off in these scenes, because its reads would fill one uplink and hide the capacity. `ARGS=--settle` turns it on.

## Each cure's own gain

A prototype was tried first, on earlier forms of two scenes with no roster. These are receipts a second from second 20 to 45, one run each, where the capacity was about 1,140.

| | After a dip | At double the load |
|---|---|---|
| No cure | 24 | |
| The client's budget alone | 52 | |
| The pacer for rosters alone | 482 | |
| A window that closes to 64, alone | 856 | 0 |
| A bound on handshakes alone | 39 | |
| All but the budget | | 838 |
| All but the pacer | | 4 |
| All but the window | 777 | |
| All, with a wait for late seats that was later dropped | 1,028 | 1,042 |

The rest is of the code that was kept. Other work shared the cores throughout.

**Connections.** A bound on all handshakes would let strangers use it up. So a gateway pauses only after it has closed members' last connections, and replaces at most a sixteenth of its members in a second.
Beside the client's budget this gains little here. `twice` had 10,408 new connections and 86% with it, and 11,162 and 80% without, which is within the noise. It is kept as the bound on clients that have no budget.

**The rate of reads.** The lab's reads follow the trades that fall due, so five times the load brings five times the reads. We had bounded only how many run at once, and quick reads passed through eight places at any rate.
With their rate bounded too, `fivefold` on eight cores went from 68% to 82%. The cost is that 5,669 of its 28,168 reads failed, where none had.

**The pacer's burst.** Halving its rate left the megabytes that it had saved up in calm, and those went out just as an overload began. It now drops them. The first 5 s of `twice-no-roster` went from 716 and 700 receipts a second to 1,160, though on freer cores.

**A window that is never wide open** was tried, with 8,192 places free. It shed 11,808 of a burst of 20,000, and was undone. So an overload's first seconds still let in more than the target allows.

## Where the scenes stand

[A later entry](cost-of-refusing.md) has a profile, and newer runs.

A scene's figure is its worst 10 s, of the capacity. Runs are in order, and the code changed between most of them. *Starved* means that builds or tests were seen to take the load's cores.

| Scene | Earlier runs | Last run |
|---|---|---|
| `twice` | 62, 37 and 28%, all starved; 81% | 86% |
| `twice-no-roster` | 60%, starved; 84%; 78% | 106%, since roster downloads lower its capacity in calm |
| `fivefold` | 65%, starved; 68%; 66% on four cores | 82% on eight cores, before clients traded by name |
| `cpu` | 44%, starved | **28%: fails** |
| `dip` | Passed | Passes, at 1,162 a second in the 5 s after it |
| `dip-no-roster` | Cleared its backlog too late, starved | Passes, at 1,174 |
| `flood` | Cleared its backlog too late, starved | Passes, with little time to spare |
| `dead`, `slow`, `calm-no-roster` | Failed, starved: receipts were under the load before any trouble began | Pass, with a worst p99 of 1.3, 1.4 and 0.8 s |
| `silent`, `calm` | | Pass |

**Where CPU binds, the goal is missed.** `cpu` no longer stays down, but it is slow to rise: against a capacity of 2,945, each 5 s had 442, 1,210, 1,555, 1,870, 2,081, 2,318 and 2,584.
Our guess is that handshakes, tips and up to 1,000 refusals a second at each gateway take the one core, which the dealers share. No profile has checked that.
One run that called back at least 100 refused members a second, in place of 1,000, had 68%. But its capacity came out as 1,614, so it shows little, and it would slow a crowd's return after a stall. It was not kept.

`TestOverload` fails too, with eight shared cores for its load where it asks for sixteen. It saved 28% of its best while the SDK woke every waiting trade whenever a window opened, and 59% once that was mended.
Both runs met its limits on memory and on telling members when to return. It has not run on an idle machine.

## Reads

Two runs on real processes showed that reads had a loop of their own. Each figure is one run, on shared cores.

**A follower far behind, on narrow links.** Four dealers reach each of two gateways over 10 Mbit/s, and `settle --follow` resumes over 25,000 trades behind. It is watched for 45 s.

| Gateway | Longest time with no receipt | Trades that the follower gave |
|---|---|---|
| 8315baf | 37 s, and 23 s in a second run | None, and none for 41 s |
| Reads on their own connection, cancelled replies withdrawn, and a fair queue that counts bytes | Under 1 s | 1,000 in the first 40 s, and then 12,600 at once |
| The same, and columns hedged by their own time | Under 1 s | 1,300 in the first 20 s, and 18,100 in all |

We took the second row for the cure, because its simulated test passed. That test gave each dealer a link of its own. On the real link, which they share, the gateway hedged after 300 ms, since look-ups were quick.
So it asked further dealers for every column, and then gave up the answers that were on their way. `TestHedgesDoNotDivideALinkThatColumnsFill` has the shared link.

A follower can still stand for 13 s. A log of every read showed why: the SDK asks for more than the 6 s that the queue holds, so the entry that it needs next is refused and then waits behind its own later ones.
Serving a grant's lowest block first was not built, since one settlement of old trades would then starve a follower with the same key. Cutting the SDK's window as after a timeout was not built, since a lying gateway could then end every transfer on a slow link.

**Followers under overload.** Seven dealers and two gateways share one core, and trades of 20 KB come at 2,000 a second. At 8315baf followers stood still for 104, 79, 44 and 37 s, because a grant's holder could wait for a place only while it held none.
With the fair queue, three followers stood still for at most 2, 8 and 8 s.

## What each limiter is worth

Each was switched off alone, in a build that was not kept, and the gateway's tests were run once.

| Taken out | What got worse | Decision |
|---|---|---|
| Preemption | `TestMembersCannotKeepOutAnother`, and four more | Kept |
| A member's bound of twice what is free | `TestAnswersCountAgainstTheirReader` | Kept |
| The strangers' own limiter | `TestStrangersTakeNoPlacesFromMembers` | Kept |
| The grantees' own limiter | `TestNoCrowdCanEndAGrantHoldersPage` | Kept |
| Leaving the window once a quorum has answered | `TestALargeBatchInDoubtIsListedBeforeItIsGivenUp`, and two more | Kept |
| A queue for each kind of query, for one in all | `TestOneMemberHasFewFetchesWithTheDealers` | Kept, as instances of one type |
| The ceiling on queries | `TestReadsYieldToTradesOnlyUnderOverload` | Kept |
| Short pages in a crowd | `TestHundredsOfMembersCannotStarveSettlementOfNewBlocks` | Kept |
| The limit on copies of a decree | `TestReplaysDoNotKeepANewDecreeOut` | Kept |
| A suspect's one trade at a time | `TestAMemberWhoseTradesArePointedOutIsNotThrottled` | Kept |
| The second check, when a batch is cut | `TestTheQueuedTradesOfAThrottledMemberAreNotDealt` | Kept |
| Halving credit | `TestTradesThatNeedAnOverloadedDealerOutOfOrderArePaced` | Kept |
| Credit after trades dealt in vain | No test failed, but the storm of `make test-overloads` had 15,836 cheaters' trades dealt, against 4,719 | Kept |
| Credit while many trades are in doubt | Nothing, since no test lasted the minute in which the other signal fades | Kept, and given a test |
| Larger batches in a crowd | No test, and the links were as full in `twice`. Its [measured gain](admission.md) is at 64 seats, which was not repeated | Kept |
| A shorter grace once a receipt is ready | Nothing | Deleted |

The new window and the fair queue had already replaced the narrowing on slow acks, its raised floor, the limiter for trades in doubt, and five queues by seniority.
The pause before new HTTP connections went too. No workload overloads a gateway by HTTP, so what that costs is not known.

We had hoped for one type of queue in all, and two types remain. A call that waits for the dealers can queue. A call whose body has not been read cannot, since it would hold up its connection, and one whose caller reads slowly must be ended and not merely passed.

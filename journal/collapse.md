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

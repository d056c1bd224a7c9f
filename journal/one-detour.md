# One detour for each member

## The problem

Two gateways that falsely pleaded overload kept a busy member from saving ([bug 237](bugs/237-a-token-goes-to-a-call-that-is-out-of-time.md)). The rules had three faults:

1. A token bought one attempt of one call. If that call timed out, the member had learned nothing.
2. Finding the honest gateway depended on tokens, which come every 24 s. Streams had [an exception](bugs/212-pleas-of-overload-end-a-stream.md).
3. Every gateway that had once refused was free to retry. So each further gateway added a loop of retries, and any quicker search sent more.

## The design

A member has **one detour** for each kind of call: one further gateway, to which all its calls may go. A token moves it to the gateway that was tried longest ago.
A member that is served nothing for 8 to 12 s is *starved*. It stops returning to its own gateway, and moves the detour every 5 s for nothing. So it has one loop of retries, where it had up to nine.
Free moves dial only fallbacks, which a full gateway declines before the handshake. [The page on overload](../docs/spec/overload.md#the-client) has the row.

That replaces the token for each call's detour, the free retries at every full gateway, and the exception for streams. `manifests.go` keeps its own form of the last.

In `TestGatewaysThatPleadOverloadHoldAMemberForATurnEach`, a member with no tokens must get a receipt within 15 s, plus 6 s for each of 1 to 11 liars. Before, 64 of its first 80 cases missed that, and 21 had no receipt in five minutes.

## What it sends when all gateways are honest

In simulated time, 60 members with three tokens each make 10,380 saves in 120 s. The first five rows rebuild the table of bug 237, whose program was not kept. Each figure is from one run, and runs differ by about 2%.

| Every gateway | Attempts at 12 gateways, with timeouts of 10 s | Their handshakes | Attempts at 6, with timeouts of 30 s | Their handshakes |
|---|---|---|---|---|
| Refuses in 0.1 s, for 5 s | 7,974 → 1,826 | **480 → 1,460** | 8,278 → 2,110 | **304 → 1,557** |
| Refuses in 3 s, for 5 s | 17,160 → 7,726 | **480 → 1,569** | 20,399 → 8,299 | **315 → 1,575** |
| Refuses for 5 s, and declines fallbacks | 1,914 → 1,758 | **0 → 106** | 5,625 → 2,048 | 310 → 300 |
| Serves in 6 s | 11,340 → 11,340 | 240 → 240 | 11,340 → 11,340 | 240 → 240 |
| Outlasts the timeout | 12,780 → 12,780 | 955 → 944 | 13,140 → 13,140 | 300 → 300 |
| Refuses for 15 s | 3,041 → 1,652 | 2,358 → 1,455 | 3,065 → 1,872 | 2,300 → 1,508 |
| Refuses for 15 s, and declines fallbacks | **979 → 1,695** | **0 → 104** | 2,199 → 1,993 | 1,356 → 300 |

With no tokens at first, attempts move the same way in every row. The costs are in bold:

- Where gateways refuse everything and yet take fallbacks, as they do without a quorum, a starved member makes a handshake every 5 s. It made one every 15 to 24 s if told to return soon, and one every 3 s if told to return in 15 s, as a large crowd is.
- With short timeouts and long waits it sends more hellos that are declined. No rule can ask twelve gateways in a minute with fewer.
- Tokens that detours no longer use can pay for leaving one's own gateway, once a minute. That probably explains the hundred handshakes.

The scenes had 3,000 real clients on eight cores of a machine whose load average was 40 to 100. All passed but `cpu`, which also fails without the detour.

| Scene | Build | Worst 10 s, of the capacity | `Submit` calls | `Read` calls | New connections |
|---|---|---|---|---|---|
| `twice` | Before | 92% | 153,557 | 12,623 | 11,916 |
| `twice` | An early form | 90% | 147,947 | 11,710 | 11,532 |
| `twice` | Last | 91% | 156,946 | 12,713 | 12,738 |
| `dip` | Last | It recovers | 40,561 | 3,721 | 4,127 |
| `cpu` | Before | **76%: fails** | 291,087 | 26,487 | 22,223 |
| `cpu` | Last | **63%: fails** | 276,752 | 26,349 | 23,266 |
| `fivefold` | Before, twice | 91, 92% | 197,339, 205,746 | 22,555, 24,491 | 18,285, 17,275 |
| `fivefold` | An early form | 88% | 181,788 | 34,096 | 19,516 |
| `fivefold` | All but the last two rows of the next table | 87% | 183,922 | 29,357 | 18,952 |

In the last run of each, `fivefold`'s refusals of all kinds fell from 141,000 to 121,000. Reads yield to trades there, so they are often starved, and more of them are refused.
Its worst 10 s was 3 to 5 points lower in both pairs. Earlier builds had 84 to 88%, so that may be noise. **Nothing here has run with 40,000 members.**

That one pair of `cpu` looked like harm, so I played the first 22 s of its overload nine times, at a fixed 5,800 a second, with three builds in turn. These are receipts a second in the first 10 s.
The machine's noise is greater than any difference between the builds.

| Build | Receipts |
|---|---|
| Before | 872, 1,634, 2,420 |
| Last | 2,500, 2,070, 2,532 |
| Last, but a first detour waits as it did before | 1,358, 2,112, 2,035 |

## What failed

| Tried | What happened | What was done |
|---|---|---|
| A window that serves its oldest call first, as before | Behind a window of one, every call that was sent was about to time out, so the honest gateway never answered | See the next row |
| An abandoned attempt widens the window: the early form | It cured that. But members with no tokens sent 11,547 attempts to gateways that refuse in 3 s, against 10,124 before | Its place goes to a new call: 7,390 |
| A starved call counts as hopeful | A stream's refusal took 16.7 s, against a limit of 15 | The detour itself says whether its dial is marked |
| A call returns to the detour throughout its turn | Eleven liars that refuse in 3 s held a lone call for 84 s, against a limit of 81 | It returns only within half a turn of its last attempt |
| The detour moves only when no other gateway is ready | A model that had not written it found that liars who plead, and then give false receipts, are always ready. Eleven held a member for over five minutes | A move takes its place by the longest wait. A turn that ends in a failure lasts 1 s |

Three ideas were dropped on paper. One window over all gateways would let a liar halve what goes to honest ones. Free moves beside free returns to one's own gateway would send about half as much again in the third row.
One free sweep, with tokens after it, would lose an honest gateway that had declined once.

**What remains.** A liar that serves one call every few seconds keeps a member from starving. The detour then moves only for tokens, at 24 s for each further liar, but none is wasted.
And as before, a member with no tokens hedges only after 4 s. With timeouts of 5 s, two gateways that hang, and an honest one that takes 1.5 s, it got no receipt in five minutes ([bug 253](bugs/253-a-late-hedge-never-has-time-to-end.md)), until [trials](leaving-a-gateway.md) came.

## The burst

On the grid at 653d9eb, g1 made 3,516 of `burst`'s 3,520 refusals, so the other five had room. A trade took 1.3 s at the median, so g1's members had probably spent one or two tokens on hedges.
A detour then waited 0.5 or 2 s from the call's start. That fits the 2,000 trades that each of the two slow bursts saved in its fourth second, but the record has no balances to prove it.

That wait now counts from the detour's last move, so the first is immediate. In `TestSpentHedgesDoNotPutOffAFirstDetour` the trade takes 0.2 s in place of 2.6.
A member with no token still waits as long as its gateway asks, plus up to half. That fits the tail of 5 to 8.6 s, and only the gateway can shorten it.

## Each device, taken out alone

[A patch on e4252846](prototypes/device-trials.patch) has a switch for each of 41 rules, in the early form. Each was taken out alone, under the SDK's tests in simulated time and 39 workloads.
Those are quiet, steady and busy members beside six mock gateways, of which some hang, die, slow down or refuse. Most rules that seemed idle then got 18 more workloads. A figure is from one run, against the worst of three with every rule.

| Without | What got worse |
|---|---|
| The trickle for hedges; ranking gateways for a hedge | Quiet members' p99 beside four hung gateways: from 6.3 s to 11.2; 10.8 |
| The condition on that trickle | Attempts on a ledger that takes 6 s: 6% more |
| The trickle for redials | p99 beside four dead gateways: from 1.2 s to 10.1 |
| The trickle's timer | No workload, so I deleted it. Handshakes in the first table's fifth row then rose from 925 to 1,145, and it came back |
| Tripling a hedge's wait | Attempts on a slow ledger: 28% more |
| The median; counting a call's own hedges as spent tokens | `TestControllersAddLittleToASlowLedger` |
| Free hedges | `TestGatewaysCannotPassForASlowLink` |
| The wait after a declined hedge | No workload, so I deleted it. A story's call then left a hung gateway after 8.1 s in place of 5.8, and it came back |
| Freeing a declined hedge's place | Attempts on a slow ledger that declines: 3% more |
| No refund for a needless hedge | `TestHedgesAddLittleToALedgerThatIsSlowForAll` |
| No blame for a loser that serves others | A busy member's attempts on a ledger that takes 6 s: 6% more. But its p99 fell from 1.9 to 0.8 s where a tenth of calls are slow |
| The refund for a prompt refusal | In a story, two calls of four never reached the gateway that answers |
| Fallbacks | Handshakes on a slow ledger: from 23 to 472 |
| Looking often for a token | p99 beside two full gateways: from 0.6 s to 1.1 |
| Free calls to a gateway that has just served one | p99 after an outage: from 16 s to 30. But attempts fell from 96,000 to 7,500, which was [bug 247](bugs/247-an-outage-multiplies-a-busy-members-attempts.md) |
| Trying that gateway first; or one with a connection | Handshakes beside a dead gateway: from 67 to 117; `TestCallsOfAllDutiesGoOnToTheSameFurtherGateway` |
| Shunning; spreading; the less busy of two | `TestOneSlowGatewayDelaysNoCallByASecond` |
| Forgetting a shunned gateway | `TestOnlyAControllersFirstGatewayLasts` |
| Probes; halving their wait | `TestControllersKeepToOneGatewayAndComeBackToIt`; `TestASilentGatewayCostsItsControllersAQuarterOfASecond` |
| A probe's need of two tokens; its extra time in the score | No workload. `TestProbesOfASilentGatewayNeitherHoldATradeNorMoveTheController` was written for them, and fails. A first try at it showed [bug 248](bugs/248-a-failed-probe-hastens-a-hedge.md) |
| Leaving a slow gateway; doing so free | `TestALyingGatewayCannotHoldItsControllers` |
| The window's size; the queue | A busy member's attempts at full gateways: from 5,100 to 12,800; `TestAWindowDoublesOnceACallIsThrough` |
| Starving; leaving one's own gateway then; the rule for an abandoned attempt | `TestGatewaysThatPleadOverloadHoldAMemberForATurnEach` |
| A detour's first window of one | Attempts at full gateways: 11 to 20% more |
| The gap between paid moves | p99 in brief overloads: from 0.8 s to 1.6 |
| Avoiding a gateway that sheds other members | `TestAProcessWithManyMembersDetoursOnlyToGatewaysWithRoom` |
| A full window's one call a second | Nothing. It stays, because old calls now pass by it after an abandoned attempt |
| The token that redials leave | Nothing. It stays, because by reading it pays for the check that finds that gateways were removed |
| Free redials while a refusal is being confirmed | Nothing. **Deleted** |
| No paid move while the detour has a call in flight | Nothing. **Deleted** |

## The counts

**The aim of less machinery than at 8315baf is missed.** Three rules were replaced and one more was deleted, but the detour is longer than they were. These count the files of calls: affinity, budget, detour, failover, gateway, health, line, pace, race, verdict and window.

| | 8315baf | Now |
|---|---|---|
| Lines | 994 | 1,241 |
| Named durations, with multiples of the patience | 10 | 12 |
| Kinds of hedge | 4 | 1 |

The 39 rules that remain were not counted in the same way at 8315baf. Nearly all pay for something, so a shorter client would have to promise less.

# One budget for all that a client sends when things are slow

## The problem

In [the collapse](collapse.md) clients made an overload worse. The SDK had four kinds of hedge, and only one had a budget. An `overloaded` sent a call on to the next gateway at once,
a failed dial was repeated by every waiting call, and a stuck call fetched the roster. At twice the capacity of the small copy, gateways dealt 1.84 trades for each receipt and accepted 42,605 new connections.
TypeScript had other rules for the same things.

## The design

A client cannot tell a slow gateway from a slow ledger until it has tried another gateway. So it pays a token to try, and gets the token back if the other was prompt.
[The page on overload](../docs/spec/overload.md#the-client) has the rules. They replace Go's `line`, `pace`, its four hedges and its second backoff, and TypeScript's own versions of those.
At twice the capacity gateways now deal 1.04 trades for each receipt, and accept about 9,000 new connections. That includes the gateway's own cures; no scene was played with the budget alone.

## What failed on the way

Each figure is from one run. The scenes ran on four cores of a machine whose load average was 60 to 150.

| Tried | What happened | What was done |
|---|---|---|
| Tokens alone | With five of six gateways hung, streams failed: three tokens reach four gateways | The trickle, and 4 s as the longest wait for a hedge |
| A token for every hedge | A settlement beside two hung gateways took 15 to 50 s, against a limit of 10. Its many stuck calls took turns at three tokens | A hedge is free once another call has shown which gateway works: 2 to 6 s |
| That hedge free at any pace | On a ledger that answers in slow batches, 1,000 calls made 1,178 attempts, against a limit of 1,070 | It is free only while the median is at most 0.5 s |
| The trickle at any time | On a ledger that takes 6 s, 20 calls made 14 hedges | It allows a hedge only while nothing is served: 5 hedges |
| A token to leave one's gateway | A liar that answered every other trade drained the budget, and delayed up to 20 trades in 1,000, against a limit of 10 | Leaving is free if another gateway has just been prompt |
| Detours while tokens last | In `dip` each client spent all three at once: 9,083 new connections | Further detours wait: 5,846. Receipts in the dip rose from 150 to 195 a second, and the scene still failed |
| A timer for every waiting trade | Waiting and waking took about 12% of the load's CPU, and splits 25%, many of them for trades that could not be sent | A queue in which only the first looks, and splits wait for their turn. Its gain was not measured alone |
| That queue, with detours paid by each call | The call that had paid was stuck behind one that could not pay | One detour pays for all of the member's calls |
| A routine check of the roster for any token | `twice-no-roster` failed, with 78% of the capacity in its worst 10 s, and 1,479 `Tip` calls. An earlier run, whose load was 39 s late, had 30% | The check waits while a token is spent: 535 calls, and 91% and 88% in two runs. Those also had a new bound on gateways' reads |

`dip` passed only once [each column was sent once](spares-from-dealers.md), which took a trade from 20.6 to 14.1 KB. Before that even a perfect client could not have cleared the backlog in time: about 4,600 trades, at 220 a second above the load.

## Two languages, one trace

Both SDKs play twelve stories through the pure part of a call, and must make the same attempts with the same balance. The first comparison found a bug in Go:
an attempt that was merely abandoned counted as a fault, and shunned its gateway. That bug had also hidden the liar in the table above. Reading the trace showed the 14 hedges, which no test had.
TypeScript still differs in which gateway it tries first, since it keeps to none, and it has no queue.

## Each device, taken out alone

The SDK's tests of calls, gateways and streams were run without each. The scenes were not.

| Without | What got worse |
|---|---|
| The budget's limit | 6,678 hedges for 20,000 calls on a slow ledger, against a limit of 1,000 |
| The median | 100 trades on an overloaded ledger were sent 120 times |
| Tripling a hedge's wait | One trade on a stalled ledger was sent 5 times |
| The trickle | A stream failed beside five hung gateways |
| Free hedges | A settlement took 12.5 s |
| Spreading stuck calls' hedges | No test failed, but a burst beside two hung gateways took 9 s in place of 2 |
| Free calls to a gateway that has just served one | No test failed, but four calls took 4 s longer after an outage |
| The window | A backlog of 511 took 1.4 s in place of 0.8 |
| Leaving a slow gateway | A liar delayed 349 trades in 1,000 |
| Shunning, or probing a shunned gateway | Controllers did not come back to their own gateway |
| Trying first the gateway that has just stood in | Two liars kept a controller at 450 ms, in place of 200 |
| Spreading a busy client's calls; the less busy of two | 867 hedges beside a slow gateway; 125 beside a stopped one |
| Halving a probe's wait | No test failed. Each trade beside a silent gateway waits 250 ms more, and `TestASilentGatewayCostsItsControllersAQuarterOfASecond` now holds that |
| Closing idle connections to other gateways | None of these tests failed. It stays, because a gateway has files for only half of the grid |
| The grace before a stream believes a refusal; the cap of four rereads | None of these tests failed. Both belong to streams, and can go when those are rewritten |

I expected half of these to go. The code for calls is not shorter than it was: it has fewer kinds of rule, but the budget needed three exceptions to keep the promise that one honest gateway is enough.

## What it costs

A controller whose budget is empty waits 4 s at each silent gateway. After a gateway that falsely says `overloaded`, a second such liar can hold a call for 14 s, and a third for 28 s. Before, each cost a round trip. [Fallbacks](turns-and-fallbacks.md) later cut those waits to 0.5 and 2 s.

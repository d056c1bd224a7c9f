# What a gateway does when the roster changes

From version 4 a split names its roster, and a block counts it only under that one. So every admission or removal of a member
ends all the trades that are in flight. [The specification](../docs/spec/gateway.md#splits-and-rosters) has the result.

## The problem, and how we knew

A review read the gateway against the new rule before any of it was built. The gateway took "a quorum accepted this trade, and the
block did not count it" to mean "it was saved before", and asked the dealers for the receipt. After a change of roster no dealer has one, so each trade
would cost a quorum's signed denials, and end in the false message "the trade is saved". By arithmetic that is some 5,000 such proofs for one decree at the peak.

## Options

The figures are from `TestChangesOfRosterUnderLoadSaveEachOrderOnceAndNoneForARetiredKey`, in simulated time: 4 seats, 2 gateways, links of 10 ms,
100 orders a second that two copies each place, and three changes. Each row is three runs, with about 2,900 answered calls. Work takes no simulated time, so the proofs' CPU does not show.

| At a block with a new roster | Median | p99 | Longest | |
|---|---|---|---|---|
| Refuse new splits only, and let those in flight run their course | 223 ms | 678 ms | 718 ms | Each of those costs a proof of absence. While the dealers are stalled, they get no answer at all |
| **Fail everything in flight at once, with the sealed header** | 215 ms | 488 ms | 578 ms | Chosen. No dealer is asked anything |

Two other ways were weighed and not built.

- **Close the pipeline and open a new one,** as at the end of an epoch. It is the least code. But dealers charge a batch to its gateway's quota until a block lists it, and
  only a new epoch clears that. Batches that were dropped would never be listed, so a few changes in one epoch could use the quota up.
- **Withdraw the trades from the batch's tally,** as for a second batch. A batch with no trades left calls up no reserve, and so might never get the quorum of acks that its listing needs.

So a stale batch keeps its trades open and runs as usual, and only the waiting calls are cut loose from it. One certificate is offered until a block lists the batch.
That costs the dealers the checks of at most the few batches that a gateway has unacknowledged.

## Decisions that are easy to get wrong

- **The pipeline hears of the roster before it hears of the block's entries.** In the other order, a stale entry in that very block would pass for a duplicate.
- **A trade can reach the pipeline before its roster's block does,** since the call checks the roster without the pipeline's lock. So adding a trade of a later roster is itself news of that roster.
  That is why a batch never mixes rosters, with no sorting of the queue.
- **A stale trade is not "dealt in vain".** With that exception taken out, all 20 trades of `TestAChangeOfRosterAnswersTradesInFlightWithItsHeaderAndBlamesNobody` counted as waste.
  Over 2,048 ration every member for about a minute. The price is that a cheater's trades in flight are pardoned at a change, which only the authority can cause.
- **The epoch is judged before the form.** An older member's split must get `stale_epoch`, which leads it to `too_old`, and not `malformed`, which counts against it.
- **The throttle remembers a trade by its ID, and no longer by R.** It stakes a refused trade only once, since liars could refuse the same one each time that it comes. An order that is placed again now has
  a new R and the same ID.

## What version 4 costs a gateway's link

These are bytes to 64 dealers for a trade of 2 KB in a batch of 333, from `TestSlowOrSilentDealersCostAGatewayNoMoreBytes`.

| Dealers | First form | Version 4 |
|---|---|---|
| Calm | 29,460 | 32,472 |
| 7 silent | 30,866 | 33,991 |
| 14 silent | 31,641 | 34,830 |
| 21 silent | 28,244 | 31,160 |
| 21 slow | 29,263 | 32,276 |
| 21 refusing | 29,878 | 32,963 |

That is a tenth more, and passes the earlier target of 32 KB. Each dealer gets the serial (16 bytes), the order's point K (32), and a longer piece.
The serial follows from K, so a delivery could leave it out and save 1 KB a trade. That was not built, because the manifest that holds it is also sent alone.

## Rolling from the last release

`TestARollingUpgradeLosesNoTrade` used to upgrade the present source to a patched copy of itself. That shows the rules of versions, but not that two releases work together,
since both sides shared every file format and message. It now builds commit d4cfc1f8 from the history, lets that make the cluster and supply the load, and keeps every step of the earlier test.
It took 50 s on four cores with both builds cached, and saved and read back 1,068 trades. The price is that it needs a clone with that commit.

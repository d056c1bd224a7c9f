# 258. The window closes on dealers that are slow at any load

**Status: fixed.**

**Found by.** `siege` on [one crowded disk](../workloads-on-one-disk.md), where trades were still unsaved 30 s after the load.

**How it shows.** Gateways refuse 200 trades a second as `overloaded`, and the backlog drains at about 115 a second. The busiest members wait a minute or more. In the worst run, acks took up to 12 s, the window stood at 64 places, and almost nothing was saved for 35 s.

**Cause.** The window closes to what the dealers answer within its target, which is 4 s at most. That is right if a smaller batch is quicker. If syncs or scheduling take most of the time, it is not, and the rate falls with the window.
With 22 dealers on one core, a log of each tick showed 200 to 330 places and 35 to 100 trades a second for each gateway during a handover. Every refusal of that gateway came from the window. The busiest member's own window fell to 2, and took 30 s to grow back.

**Tried.** [A longer target](../prototypes/target-for-slow-dealers.patch). Once blocks take over 0.5 s, it grows by twice the excess, but only up to two full batches. Slow blocks are the sign because a gateway's narrow link should not cause them.

These are seconds to drain after 50 s of 200 trades a second, in simulated time. There are four dealers, CPU and links have no limit, and every hop is slow.

| | Hops of about 0.5 s | About 0.7 s |
|---|---|---|
| As it is | 18 to 36, in seven runs | 72 |
| The longer target alone | 5 | 26 |
| With trades queued for 8 s, not 3 | 5 | 39 |
| With a block's wait counted before it ends | 5, 5 | 16, 30 |
| That, and a member halves its window once for calls that are shed together | 5, 5 | 20, 25 |
| The patch, which also ends the longer target when answers fall behind it | 4 to 5, in four runs | 20 to 47, in four, before its last change |
| At least 1,024 places, and 8 s in the queue | 5 | 7 |

The last row is the best here, but such a floor [made narrow links collapse](../collapse.md). Without the patch's guard, a true overload beside slow blocks had waits of 14 s in the window's model, against 8 s as it is, and 9 s with it.

**The patch did not win on real processes,** so it stayed out. These are `siege` at 128 nodes, with files in memory. Both builds ran at once on the same cores, and saved every trade.

| Cores for both | p99 as it is, s | With the patch |
|---|---|---|
| 16, before the patch's last change | 5.6 | 5.1 |
| 11 | 65 | 75 |

CPU bound those runs, and larger batches were slower. The patch was not tried on a slow disk, where it should gain most, nor in the scenes of `make test-collapse`. A cure probably needs dealers to say how much of an ack's time went to syncs.

**Fix, for disks.** [Dealers now say how long their writes take](../slow-disks.md), and the gateway does not count that as a queue. The SDKs' attempts [last longer while every gateway is slow](../slow-disks.md#longer-attempts). `make test-stalling-disk` now saves every trade, and failed one run of five on [bug 106](106-erasure-waits-for-the-closing-block.md). Delays of links or CPU still close the window.

**Wrong guesses.** The first was a node that is stuck in catching up. The second was that the 3 s limit on a gateway's queue shed whole members at once; it made under 1% of the simulation's refusals.

**Fix, for any delay.** A gateway now [refuses only for its own queue](../own-queue.md), which also replaced the allowance for disks.

**Tests.** `TestTheWindowOpensAgainIfAcksAndBlocksTakeSecondsAtAnyLoad`, `TestAnOverloadedPathCarriesItsCapacityWhateverItsFixedDelay`, `TestTradesWaitForSlowDisks` and `TestNoAttemptTimesOutWhileEveryGatewayIsSlow`. `make test-overloads` has `TestDealersThatAreSlowAtAnyLoadLeaveNoBacklog`, and `make test-slow-disks` has `TestASiegeOnSlowDisksLeavesNoBacklog`.

# 1880. A network that turned slow cost 22 turns in a row

**Status: fixed.**

**Found by.** Two runs of 64 dealers with one core each. [Ordering's simulator](../the-beat-and-the-block.md#rounds-that-fail-in-a-row) then showed the same.

**How it showed.** Saving stood still for 5 to 10 s, three times in one run, and one height reached round 18. In the simulator, once messages took up to 400 ms, 22 honest turns failed and a batch waited 14 s.

**Cause.** Failed turns lengthen the wait only once there are more than liars can account for. The one quicker sign was the dealer's own work, and that was quick: a dealer signed for a column in 30 ms, while the gateway waited 480 for a quorum of those signatures.
The delay was between the processes. That this was also what held up the votes there is inferred, since nothing timed them.

**Fix.** After a timeout, a dealer times a round trip to every seat. Every turn then gets four times what over half of them took, up to 6 s. Liars are too few to make that longer than it is to some honest dealer.

**Cost.** A dealer makes one small call to each seat, at most once in 2 s, and only after a timeout or while the result lengthens its waits. Where the round trip to most seats is over 52 ms, a liar's turn can last four of them.
It does nothing for [bug 202](202-limits-that-cometbft-met.md), where the network is quick and the check of a block turns slow.

**Tests.** `TestWaitsFollowANetworkThatTurnsSlow`, `TestANetworkThatTurnsSlowCostsFewTurns`, `TestMuteLiarsGainNoWaitByASounding`, `TestASoundingLengthensNoWaitForLong`.

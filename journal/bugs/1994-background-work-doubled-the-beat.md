# 1994. Background work on the dealers' machines doubled the beat

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes. It was in no release.

**How it showed.** Sixteen gateways were busy, and each dealer used a tenth of a core. Other work at nice 19 filled the idle time. The beat went to 400 ms though no block was late, and a save took about 300 ms, where 0.4.1 took 140.

**Cause.** A dealer tells gateways [how busy its machine is](../the-beat-and-the-block.md#a-beat-that-follows-the-dealers-room), and counted work that would have made way for it.
And a gateway went by the busiest dealer of the least busy quorum. So f liars and one busy honest machine had the same effect, as the tester saw by reading.

**Fix.** Work of a low priority counts only up to 75%, which says that a machine has no room and need not be in trouble. The beat is then 200 ms, as in 0.4.1. It is not taken for idle time, because the dealer itself may run at a low priority.
A gateway believes a load of over 75% only from over half of the dealers, which at 64 seats takes 12 honest ones beside the liars.

**Cost.** If dealers run at a low priority, or no more than half of them are full, gateways learn of it only from late blocks, as in 0.4.1. Other work at the usual priority on most dealers' machines still doubles a crowd's beat.

**Tests.** `TestTwentyGatewaysBeatAsTheDealersHaveRoom`, which used to expect 400 ms from f + 1 full dealers, and `TestWorkOfALowPriorityFillsNoMachine`.

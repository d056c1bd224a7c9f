# 1994. Background work on the dealers' machines doubled the beat

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes. It was in no release.

**How it showed.** Sixteen gateways were busy, and each dealer used a tenth of a core. Other work at nice 19 filled the idle time. The beat went to 400 ms though no block was late, and a save took about 300 ms, where 0.4.1 took 140.

**Cause.** A dealer tells gateways [how busy its machine is](../the-beat-and-the-block.md#a-beat-that-follows-the-dealers-room), and counted work that would have made way for it.

**Fix.** Work of a low priority counts only up to 75%, which says that a machine has no room and need not be in trouble. The beat is then 200 ms, as in 0.4.1. It is not taken for idle time, because the dealer itself may run at a low priority.

**Cost.** Such a dealer's gateways learn that it is full only from late blocks, as in 0.4.1. Other work at the usual priority still counts, and f liars can make the busiest honest machine the one that counts. Both can double a crowd's beat.

**Test.** `TestWorkOfALowPriorityFillsNoMachine`.

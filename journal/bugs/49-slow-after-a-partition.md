# 49. After a long partition beside liars, saving takes far more than 10 s to resume

**Status: fixed.**

**Found by.** An independent review of ordering, at 1724c7b. A part of it was known before.

**How it ended.** The [new ordering engine](../ibft.md) has none of these timeouts. `TestTheScenariosOfCometBFTsBugsResumeWithinTenSeconds` plays this scenario at the same size, and [ibft-waits](../ibft-waits.md) has its figures. The rest of this page describes the CometBFT engine.

**How it showed.** While one honest dealer is cut off, f liars make every turn miss, and the timeouts grow to their limit. Once the network is whole, each lying proposer can use up 14 s or more. In the simulator at 7 seats, two in a row held a batch for 28 s. Nothing is lost and saving does resume, but P18 allows 10 s. By arithmetic, the timeouts take about half an hour to fall at 64 seats.

**Cause.** The level rises when turns miss, and falls only one step in two laps. Dealers cannot tell liars who vote for no block, beside an absent dealer, from honest dealers that are too slow for the timeouts. In the second case the level must rise.

**Fix.** Two were tried, and dropped. In the first, a dealer counted its level afresh when a seat returned after half a lap of silence, once for each seat. That cut the wait from 28 s to 1.1 s. But a liar can be silent and return too. With one honest dealer 1.8 s slow, the timeouts must grow, and the liars then return one at a time, each as soon as the level has risen. In the simulator the wait for the first honest block went from 26 s to 149 s at 22 seats, and from 54 s to 429 s at 40. So the fix gave liars a longer stall than the one that it cured, and broke step 3 of the [argument for liveness](../../docs/spec/ordering.md#liveness). It also did nothing after a slow or lossy spell.

Rationing such returns for the whole committee would bound that harm, but liars could then spend the ration just before the honest dealer is back. That was not built.

The second stopped the level at 4, in place of 6. The wait after the partition fell to 7.2 s, though three liars in a row would by arithmetic still pass 10 s. But a committee within the bounds that ordering assumes then never made a block. With two of 7 seats dead, one dealer 0.95 s slow and 2.4 s to compose or check a block, none came in three minutes, where one comes after 44 s at level 6. A halt is worse than the bug.

That shows the conflict. An honest turn within those bounds can need over 7 s, so once liars have passed for slow dealers, two of their turns outlast 10 s. A fix must therefore cut the timeouts on some sign that the trouble is over, and liars could give each sign that was considered. No proof shows that a fix is impossible.

**Tests.** [OrderingResumesPromptlyAfterALongPartition](../ibft-tests.md) is expected to fail, and prints `after the partition a batch waited 28.342s, at level 6`. [OrderingResumesPromptlyAfterAShortPartition](../ibft-tests.md) is its control.

**Cost.** None.

**Attempts to break it.** There is no fix to break. An independent review ran the test 12 times on a busy machine, twice under the race detector. Each run showed a wait of 28.3 s at level 6, and the control passed.

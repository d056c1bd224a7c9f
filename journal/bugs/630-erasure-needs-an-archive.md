# 630. An ex-dealer that returns without a restart needs an archive to erase

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with two controls.

**How it shows.** A dealer is paused or cut off until the others have dropped the volume with its epoch's closing. It returns while all archives are down, and keeps its old share until one is back, or until it is restarted.

**Cause.** It asked for the next committee's first block, which is in a dropped volume.

**A wrong guess.** This entry once said that the committee's proof was dropped too, and that the cure was a new stored format. But every node keeps all closing blocks in its index, and has since it first dropped a volume.

**What was tried.** A node that has not caught up since its start [takes a far later committee from most of the nodes that it reaches](../erasing-before-catching-up.md). The same rule for running nodes is one line. It was not taken. A thief of any old epoch's shares, who could also stand between dealers and the network, could then have every sitting share erased at will ([bug 625](625-a-liar-had-a-winners-keys-erased.md)).

**Fix.** Once the next epoch has closed, its closing seal serves in place of its first block. It is checked against the same committee, which the node has proven by its own share or by seals, so it takes no more on trust.

**Cost.** One more request, of a kind that e4252846 serves.

**Tests.** `TestAnExDealerThatReturnsWithoutARestartNeedsNoOldBlockToErase` was expected to fail, and passes. `TestNoLiarHasALaggingWinnersKeysErased` has a true closing, a forged one and one of the wrong epoch. In the tester's case the share stayed for all of 41 s before the fix, and went within 1 s after it.

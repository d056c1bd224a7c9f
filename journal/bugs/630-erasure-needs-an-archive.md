# 630. An ex-dealer that returns without a restart needs an archive to erase

**Status: open.**

**Found by.** An independent tester, a model, on real processes, with two controls.

**How it shows.** A dealer is paused or cut off until the others have dropped the volume with its epoch's closing. It returns while all archives are down, and keeps its old share until one is back, or until it is restarted.

**Cause.** The proof that its share can check, and the seals that lead on from its epoch, are both in dropped volumes. What nodes still have is the latest committee, which rests on the chain key alone.

**What was tried.** A node that has not caught up since its start [takes that from most of the nodes that it reaches](../erasing-before-catching-up.md). The same rule for running nodes is one line, and the test below then passes. It was not taken. A thief of any old epoch's shares, who could also stand between dealers and the network, could then have every sitting share erased at will, and so destroy every trade ([bug 625](625-a-liar-had-a-winners-keys-erased.md)). A share that stays harms nobody unless 22 of that epoch are stolen.

The sound cure is that nodes keep each closing's proof and the next block outside their volumes. That is a new stored format, and was not built.

**Tests.** `TestAnExDealerThatReturnsWithoutARestartNeedsNoOldBlockToErase` is expected to fail.

# 178. On a slow disk, one epoch's erasure waited for the last one's syncs

**Status: fixed.**

**Found by.** An independent checker, on real processes at 6ccef66, with the scenario `erasure` of `one_machine.py` at 16 dealers and 300 trades a second.

**How it showed.** Two dealers on the slow disk kept the secrets of epoch 5 for 9.5 and 9.8 s after its closing block, where P12 allows 5. Unlike in what is open of [bug 106](106-erasure-waits-for-the-closing-block.md), the next committee had sealed a block, and both knew it within a second. Epoch 4 had closed 16 s earlier. The secrets went when the disk became quick again. All 23,954 trades were saved, and no other check failed.

**Cause.** An erasure overwrites an epoch's files at once, and then syncs and removes them one by one. The keeper ran one erasure at a time, so the next epoch's overwriting, which needs no sync, waited for all the syncs of the last. The test below shows this, and the run's times fit it. The run itself was not traced, so a write that the kernel held up is not ruled out there.

**Fix.** Each erasure runs in a goroutine of its own, and begins on the same condition as before. The keyring is unchanged: an erasure that finds it busy already overwrote the retired files and then waited its turn, as it does behind a save. Erasures take turns at the founding key. A failure of any of them stops the keeper, which waits for them all before it ends.

**Tests.** Without the fix, `TestSecretsGoInTimeThoughAnEarlierErasureIsSlowToSync` printed `5 s into epoch 6 the disk has the secrets of [5 6]`. It holds up the sync of a secrets file, of the folder and of the founding key in turn, and also loads what a loss of power would then leave. `TestAFailedErasureStopsTheKeeper` passes with and without the fix. In a trial that was not kept, four erasures raced a mending and a save 636 times on a real disk, under the race detector. None failed, left a retired file or harmed a later epoch.

**Cost.** Each erasure that waits overwrites the retired files ten times a second, with no sync. There is one for each epoch that closes while the disk is stuck. The keyring's own copy in memory still goes only when that wait ends.

**Attempts to break it.** None yet.

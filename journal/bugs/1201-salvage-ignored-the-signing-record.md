# 1201. Salvage called a history whole that its own dealers had voted beyond

**Status: fixed.**

**Found by.** An independent tester, a model, by damaging the folders of real processes.

**How it showed.** Three dealers' folders had their `history` from a backup, which ended at block 75, beside signing records of block 120. With no receipt, salvage printed 9 trades of 15 and exited 0.

**Cause.** It took signs of later blocks only from the histories and archives themselves.

**Fix.** A dealer signs only once it has the block before, so its record now counts as a sign of that block. The loss of the very last block from every folder shows only in a receipt, which salvage [now requires](1390-salvage-called-an-unwitnessed-end-whole.md).

**Tests.** `TestAHistoryThatEndsBeforeItsDealersVotesIsNotWhole`.

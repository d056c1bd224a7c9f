# 58. A second start forgot a damaged last block

**Status: fixed.**

**Found by.** An independent review of storage, at 1724c7b.

**How it showed.** A review damaged the last block of a store that was over 16 epochs old, and started it three times. The first start knew that the log had gone further than its tip. The later ones took the lower height for certain, against S10.

**Cause.** Only a witness in the log knew of the damaged block. The first start made a checkpoint beyond that witness, so no later start read it.

**Fix.** If only a witness knows of the highest block, a start writes and syncs that witness again before it applies any block.

**Tests.** `TestEveryStartKnowsHowFarTheLogWent` printed `at start 2, the store says that its log went up to block 199 of 200 (certain: true)` without the fix.

**Cost.** One more sync at such a start.

**Attempts to break it.** An independent review read the fix and found no hole. The test failed with the fix taken out. No new attack was run.

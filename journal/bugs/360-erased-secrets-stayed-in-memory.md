# 360. Erased secrets stayed in memory

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it shows.** 25 s after they had logged that an epoch's secrets were destroyed, up to 7 of 7 ex-dealers had their chain shares in memory, and three of those gave the chain key. After an escrow was released, the peers had every sub-share of their vault shares. In 2 runs of 4 that gave the vault key.

**Cause.** The code zeroed the variables that it named. Copies that had escaped to the heap, such as `holder` in `escrowPartial`, were freed as they were, and so were those that libraries had made.

**Fix.** The collector overwrites all that it frees, and all work on secrets is followed by zeroing its stack. [Erasing memory](../erasing-memory.md) has the design.

**Cost.** That entry has the figures.

**Tests.** `TestNoSecretOutlastsAHandoverOrAnEscrow`, `TestNoSecretOutlastsAComplaint` and `TestNoSecretOutlastsALapse` search the memory and files of processes from a plain `go build`. `TestAStackKeepsNothing` and `TestTheHeapKeepsNothing` pin each half.

# 48. A dealer that resumed over its closing block kept its secrets

**Status: fixed.**

**Found by.** An independent review of storage, at 1724c7b.

**How it showed.** A review cut a dealer's power while it stored fetched blocks, so that the block which closed its epoch survived and an earlier one was torn. Two minutes after its return the dealer still served readers with that epoch's keys, and had its key shares on its disk. P12 allows 10 s.

**Cause.** The node fetched the torn block and then took up the later ones from its own log, in `resume`. Unlike `extend`, that never began the grace of the term that had ended.

**Fix.** `resume` begins the grace whenever it passes a closing block. These are the only two places where a running node's tip moves.

**Tests.** `TestADealerThatResumesOverItsClosingBlockDestroysItsSecrets` runs whole nodes. Without the fix it failed in 5 runs of 5, with `two minutes after n3 took up block 17, which closed epoch 1, its key shares are on its disk: true; its keys are in use: true`.

**Cost.** None.

**Attempts to break it.** An independent review read the two paths that move the tip, also for a resumption over several closing blocks, and found no term that is left without a grace. The test passed three more times, and failed with the fix taken out. No new attack was run.

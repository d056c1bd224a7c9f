# 402. `sealed mend` reported success on a node that was behind

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A block was damaged on every node that had it, and the operator mended a standby that had been down. The command exited 0, and the ledger stayed halted.

**Cause.** It looked no further than that folder's own end.

**Fix.** It first finds the last block of which the copies show a trace, and hold no whole record or manifest, and mends up to there. Past 4,096 blocks it fails, and says to let the node catch up first.

**Tests.** `TestAFolderThatEndsBeforeTheDamageIsMendedToo`, `TestCopiesThatAreOnlyAheadAddNothing`.

**Cost.** Up to two more readings of the logs.

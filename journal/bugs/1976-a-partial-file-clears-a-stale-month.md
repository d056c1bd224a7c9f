# 1976. A partial file clears a stale month

**Status: open.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A deal of two hours had been delivered in full, and a late deal for one of those hours made the month stale. A file with only that hour lowered the late deal, and failed, since the first deal was short too. The month then closed with the first deal in full, at 12,500 Wh.

**Cause.** A deal that was never lowered has no share that could be stale. Only the late deal stands for it, until that has a share of its own.

**Fix.** None yet, and none was tried. A run might leave alone the deals that share a reading with one that it cannot settle.

**Test.** `TestADealIsStaleIfOnlyItsLateRivalHasBeenGivenAShare`, which is expected to fail.

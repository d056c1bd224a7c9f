# 1977. A long late deal blocks its month

**Status: open.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** After readings for one hour were applied, the seller made a deal of 90 days that began in it. The month was refused as stale. Applying the readings again exited with 0, and the month was still refused.

**Cause.** A late deal is stale until it has a share, and it gets one only from readings for all of its delivery. `checkPart` fails a run only if the part is short, or the deal was lowered before.

**Fix.** None yet, and none was tried. The run should fail at least. To let the month close, a later coverage would have to clear the deal.

**Test.** `TestARunFailsIfItLeavesADealStale`, which is expected to fail.

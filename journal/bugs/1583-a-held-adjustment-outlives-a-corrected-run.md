# 1583. A held adjustment outlives a corrected run

**Status: open.**

**Found by.** A model, by reading, while it added the check for stale shares.

**How it showed.** It has not been run on real processes. A run with a wrong reading is stopped while a gateway holds its adjustment of a deal whose other party has been removed. A corrected run finds the right amount and succeeds. The held trade is then saved, and counts.

**Cause.** Such an adjustment is whole with one trade, so no first half on the ledger shows the corrected run that it must be overridden.

**Fix.** None yet. Saving the next revision for every such deal in every run would use up the held trade's order key, but then no repeat would be free of trades. A record of the begun revisions in the profile would serve only a run from the same profile. Neither has been built.

**Cost.** None so far.

**Test.** `TestAHeldAdjustmentDoesNotOutliveACorrectedRun`, which is expected to fail. It shows the cause, in the plan of a run.

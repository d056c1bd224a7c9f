# 719. A manifest that was damaged on every node led to a write-off

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with a control. e4252846 does the same.

**How it showed.** All columns of the batch were whole. Yet the log spoke of a lost batch, and pointed to the steps that end in a write-off. That cannot be undone, and cured nothing, while `sealed mend` did.

**Cause.** Every gap that could not be filled had one message, whatever it lacked.

**Fix.** The log names the manifest, and points to `sealed mend`. The runbook's first step for a lost batch looks for that word.

`status` still lists the batch as stuck, with no columns found, since none can be checked without the manifest. Its format has no room for the reason, and to hide the positions would leave a batch that has lost both with no write-off.

**Tests.** `TestALostManifestIsNotTakenForALostBatch` failed before the fix.

# 1571. A stopped adjustment came true after the right one

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A run with a wrong file was interrupted while its gateway hung. The corrected run found the signed amounts in force, and exited with 0. The gateway then saved the second halves that it held, and the wrong amounts were billed.

**Cause.** Revisions order two adjustments, but a run that found nothing to change made none.

**Fix.** A second half is sent only once the first is saved, so the office can list the deals that have a first half past the revision in force. `deal adjust` adjusts those anew, at a higher revision. If a party has been removed, an adjustment is one trade, which nothing shows while it is in flight; that case remains.

**Cost.** Each listing of `deal adjust` makes one more call, and each such deal takes two more trades.

**Test.** `cmd/sealed/testdata/readings.txt`.

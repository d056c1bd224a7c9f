# 1505. Another ledger hid the alert for a useless deposit

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One Prometheus scraped two ledgers. `SealedNoUsableDeposit` stayed silent for the one that had no usable deposit.

**Cause.** The rule took the maximum over all jobs. No other rule does.

**Fix.** It aggregates by job.

**Cost.** None.

**Test.** `deploy/alerts_test.yml` has a case with two jobs.

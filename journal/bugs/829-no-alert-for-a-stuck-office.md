# 829. No alert covered a stuck office, and a second ledger silenced one

**Status: fixed.**

**Found by.** An independent reviewer, a model, on real processes.

**How it showed.** An office whose grant had ended raised nothing in two hours. A healthy ledger under another job kept `SealedNodesOverdue` quiet.

**Cause.** The office did not say where the ledger ends, and the rules aggregated over all jobs.

**Fix.** `SealedOfficeBehind` holds the office against a new gauge, and every aggregate is by job. The reviewer had also read that no rule covers the certificate for browsers, which `SealedCertificateExpiring` now does.

**Tests.** Cases in `deploy/alerts_test.yml`.

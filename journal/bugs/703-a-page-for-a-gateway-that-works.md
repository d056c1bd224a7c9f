# 703. `SealedBuildTooOld` paged for gateways that version 3 does not bind

**Status: fixed.**

**Found by.** An independent tester, a model, by reading. It was shown with `promtool`, and not on a running cluster.

**How it showed.** Once version 3 was allowed, the alert said that each gateway of e4252846 would stop. None does.

**Cause.** The rule took every version to bind every process.

**Fix.** It passes over a gateway that supports version 2, while version 3 is the highest that is allowed.

**Tests.** A case in `deploy/alerts_test.yml` failed before the fix.

# 860. An old reference that reads as a future date lost its receipt

**Status: fixed.**

**Found by.** An [independent tester](../testing-order-keys.md), a model, on real processes.

**How it showed.** Release d4cfc1f8 saved a trade under `at:2030-01-01T00:00:00Z/x`. After the upgrade its repeat got `too_early`.

**Cause.** The outbox checked a key's date before it asked the list of old references.

**Fix.** It asks the list before it refuses a date. A request under such a key that an earlier agent had only queued still fails with `too_early`, and stays listed.

**Tests.** `TestAnOldReferenceThatReadsAsAFutureDateKeepsItsReceipt`.

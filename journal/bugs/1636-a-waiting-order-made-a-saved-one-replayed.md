# 1636. An order that only waited made a saved one `replayed`

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** In an outage one retry had a stray newline, and was queued. The true order's repeat then got `replayed`, on which a controller takes a new key. An acceptance was refused likewise, because a plain order waited under a key that it had tried before.

**Cause.** The final code was used for a conflict in the outbox, on which the ledger had not spoken. The agent also noted an acceptance's key before the outbox had taken the request.

**Fix.** Such a conflict is `unavailable`, unless the ledger proves that the key has no trade. The agent notes no key under which another order waits, and checks that what waits accepts this offer.

**Cost.** In an outage, a request that really is another order gets 503.

**Test.** `TestAnotherOrderUnderAWaitingKeyIsRefusedAndReplacesNothing`, `TestAnAgentAcceptsAnOfferUnderOneKey` and `TestAnOrderThatWaitsUnderOneKeyKeepsNoOfferFromAnother`.

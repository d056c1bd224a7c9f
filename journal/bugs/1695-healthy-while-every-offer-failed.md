# 1695. The agent was healthy while every offer failed

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, before the release of 0.4.1.

**How it showed.** With the ledger down, a member that only makes offers got 503 for each, and 200 from health.

**Cause.** Health knew the ledger's state only from the outbox, and an offer's pledge is never queued.

**Fix.** A pledge that fails is a fault until one is saved. A controller may make no offer while health fails, so the agent meanwhile tries a pledge of its own, for a key that no offer has. A pledge whose caller left early only starts those attempts.

**Cost.** An agent whose pledge has failed has one attempt under way at a time, with pauses that are at least those of its backlog, and grow to between 10 and 20 s. They share a key, so they save one trade. A health check with `probe=true` makes one more attempt while the fault stands.

**Test.** `TestHealthFollowsThePledgesWithNoFurtherOffer`.

# 1770. The agent takes no order from a caller that half-closes

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** BusyBox's `nc` closes its sending side after the request, and waits for the answer. Five such tries each got 503, which blamed the outbox's disk or lock, and nothing was queued. 0.3.0 took the order.

**Cause.** Go's server cancels a request's context at the half-close, and `Agent.add` passes that context to the outbox. `GET /v1/inbox` with a wait has the same cause.

**Fix.** None yet, and none was tried. A request that has arrived whole should be queued under a time limit of its own.

**Test.** `TestAnAgentTakesAnOrderFromACallerThatHalfCloses`, which is expected to fail.

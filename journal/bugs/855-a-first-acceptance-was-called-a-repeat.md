# 855. A first acceptance was called a repeat

**Status: fixed.**

**Found by.** An [independent tester](../testing-order-keys.md), a model, on real processes.

**How it showed.** The only request that accepted an offer had no key, and waited while the dealers stood still for ten seconds. It got `replayed`, with the words "accepted before".

**Cause.** Each attempt makes a new draft, so the agent's second attempt took the trade of its first for an earlier request's.

**Fix.** After an attempt with no answer, the agent calls a trade a repeat only if its block is clearly older than the request.

**Tests.** `TestAFirstRequestThatTakesTwoAttemptsIsNoRepeat`.

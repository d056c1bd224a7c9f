# 767. A reused key got the status that means "try again"

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Another body under a used key got 409. The draft standard of `Idempotency-Key` keeps that for a request that is still running, so libraries retry it.

**Cause.** The status was chosen by the word "conflict".

**Fix.** `replayed` is 422. Only `in_doubt`, which a retry does end, is 409.

**Tests.** `TestAnAgentListsAnOrderWhoseKeyHasAnotherTradeAsFailed`.

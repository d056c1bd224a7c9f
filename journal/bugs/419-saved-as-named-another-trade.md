# 419. `saved_as` named another trade

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** In an outage, a used key with another body got 503 with `saved_as`.

**Cause.** The agent asked for the key's fate, and not the request's.

**Fix.** `Outbox.SavedAs` compares the order with the slip.

**Cost.** None.

**Tests.** `TestAnAgentNamesNoOtherTradeAsARequestsOwn`.

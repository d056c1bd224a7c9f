# 854. `DELETE` succeeded for an order that was saved

**Status: fixed.**

**Found by.** An [independent tester](../testing-order-keys.md), a model, on real processes.

**How it showed.** A caller got 202 for a repeat, gave up, and sent `DELETE`. The entry had failed with `lost_key` a moment before. The answer was 204, which means that the order will never be saved, and its trade bound.

**Cause.** The status 204 also stood for removing a failed entry from the list, and the caller cannot know which of the two it has asked for.

**Fix.** After a failure that leaves the order in doubt, `DELETE` removes the entry and answers with that failure. [861](861-delete-succeeded-for-a-key-that-had-a-trade.md) is the rest of this bug.

**Tests.** `TestRemovingAFailedOrderThatMayBeSavedIsNoSuccess`.

# 861. `DELETE` succeeded for a key whose trade binds

**Status: fixed.**

**Found by.** An [independent tester](../testing-order-keys.md), a model, on real processes.

**How it showed.** A taker repeated an acceptance with the offer that its maker had signed again, got 202, and gave up. If the entry had failed with `replayed` by then, `DELETE` answered 204, though that very deal was owed. A moment earlier it answered `too_late`.

**Cause.** The fix of [854](854-delete-succeeded-for-a-saved-order.md) took `replayed` for proof that the order was unsaved.

**Fix.** An entry that has failed because its key has a trade that binds gives `too_late`.

**Tests.** `TestAnAgentListsAnOrderWhoseKeyHasAnotherTradeAsFailed`.

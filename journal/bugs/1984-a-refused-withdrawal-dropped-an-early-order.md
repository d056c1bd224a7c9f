# 1984. A refused withdrawal dropped an early order

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An agent of 0.3.0 had queued an order under a key that reads as a time to come. Its withdrawal got 422 `too_early`, yet the order left the outbox, and was never saved.

**Cause.** A withdrawal takes its order's place before it is sent. The fix of [1941](1941-an-old-request-failed-as-too-early.md) let the order wait for its key, but not the withdrawal, which the ledger's rule refuses likewise.

**Fix.** The withdrawal waits as the order did. The caller gets `in_doubt`, as in an outage, and the key is ended once it is ripe. To refuse and keep the order would have left its caller no way to stop it.
The tester then found that `sealed submit` and `sealed withdraw` on the agent's profile still said `too_early`, whose advice would have saved the waiting order twice. All calls of the outbox now share one check. These two say `unavailable`, and the withdrawal is queued.

**Cost.** The outcome comes ten minutes before the time in the key, and no sooner.

**Test.** `TestTheWithdrawalOfAnOrderUnderATimeToComeWaitsForIt` and `TestAnOrderThatWaitsForItsKeysTimeIsRefusedToNoProgram`.

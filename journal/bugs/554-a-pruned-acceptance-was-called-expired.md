# 554. A binding deal was called expired once its slip was deleted

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A repeat after the offer's expiry got `expired_offer`, and the advice to get a new offer.

**Cause.** Deleting the slip freed the reference, so the outbox looked for the next trade's ID.

**Fix.** An acceptance or a void is one act, so the outbox reads it back from the position in its list of uses.

**Cost.** A read for such a repeat. e4252846 kept no such list, so its deleted slips still need `member recover --from 1`.

**Tests.** `TestAnAcceptanceIsKnownAfterItsSlipIsDeleted`.

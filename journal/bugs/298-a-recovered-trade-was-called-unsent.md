# 298. After a restoration, a saved trade was called expired, or withdrawn as unsent

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A repeated acceptance got `expired_offer` with no receipt, and the advised new offer billed twice. `DELETE` gave 204 for a saved trade.

**Cause.** `Outbox.Has` looked neither at recovered slips nor at the stamp.

**Fix.** `Outbox.Fate` counts both.

**Cost.** A restored agent withdraws nothing until it has searched.

**Tests.** `TestARestoredMemberIsNotToldThatASavedOfferExpiredUnsaved`.

# 1657. An order of 0.1.0 whose slip alone is lost is saved again

**Status: fixed in part.**

**Found by.** A model, while it fixed the case of a whole lost outbox.

**How it showed.** An outbox of 0.1.0 has lost one slip and kept others, as after a restore from a backup. After the member's upgrade, a repeat of that order is saved as a new trade.

**Cause.** A trade of 0.1.0 has no mark of its reference. With no slip it looks exactly like a trade that any later release saved with no reference.

**What was tried.** Doubting every such trade refuses a new order that merely equals an old one, which the rolling upgrade's test forbids ([1644](1644-an-old-order-was-saved-again.md)). Neither the trade's form nor its epoch's version says which release wrote it, since 0.1.0 and its successors share the first form, and members upgrade apart from the ledger. So the doubt is kept for outboxes that show a loss.

**Fix.** The slips that are left can tell, since only 0.1.0 saved a trade that has a slip and no mark. If some trade has no known reference, the upgrade reads the earliest one that a slip names. If that has no mark, every trade with no reference is doubted,
and an equal order under a key with no time gets `lost_key`. A member that has taken the step already gets this only if it removes its list, and takes the step again while it has the slips.

**What is left.** If every slip of 0.1.0 is lost and later ones are kept, the ledger and the outbox are the same as those of a member that began with a later release, and saved a trade with no reference.
An equal order must be saved for that member and refused for this one, so no rule serves both.

**Cost.** One read in the upgrade. A member that used 0.1.0 needs a dated key for a new order that equals an old one which had no reference.

**Test.** `TestAnOldOrderWhoseSlipAloneIsLostIsNotSavedAgain`. `TestAnOldOrderIsNotSavedAgainIfOnlyLaterSlipsAreKept` is expected to fail.

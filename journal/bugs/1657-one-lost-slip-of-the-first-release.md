# 1657. An order of 0.1.0 whose slip alone is lost is saved again

**Status: open.**

**Found by.** A model, while it fixed the case of a whole lost outbox.

**How it showed.** An outbox of 0.1.0 has lost one slip and kept others, as after a restore from a backup. After the member's upgrade, a repeat of that order is saved as a new trade.

**Cause.** A trade of 0.1.0 has no mark of its reference. With no slip it looks exactly like a trade that any later release saved with no reference.

**What was tried.** Doubting every such trade refuses a new order that merely equals an old one, which the rolling upgrade's test forbids ([1644](1644-an-old-order-was-saved-again.md)). Neither the trade's form nor its epoch's version says which release wrote it, since 0.1.0 and its successors share the first form, and members upgrade apart from the ledger. So the doubt is kept for outboxes that show a loss.

**Test.** `TestAnOldOrderWhoseSlipAloneIsLostIsNotSavedAgain`, which is expected to fail.

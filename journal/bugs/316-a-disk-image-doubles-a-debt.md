# 316. A restored disk image doubles a debt

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading.

**How it showed.** This is what [195](195-a-restored-member-doubled-a-debt.md) left. An image brings back the stamp itself, and a retry saved again. So did a second running copy, and a retry beside a trade in flight, even after `member recover`.

**Cause.** Nothing on the machine tells a rollback from a restart, and each draft had a random ID.

**First fix.** An order has one [derived ID](../derived-ids.md), so the ledger itself drops the repeat, however long it is. A search at each start was the first fix, and ended with its budget.

**What the first fix left.** On a busy ledger, another body under a lost reference is saved, and so is the retry of a trade that an earlier build made. Another body under an earlier build's reference is saved [on any ledger](663-an-upgrade-passed-for-a-rollback.md). `member recover` cures these. One ID for all bodies would let the first counterparty read the second.

**What the first fix cost.** [Measured there](../derived-ids.md#what-it-costs): a dealer's check for duplicates grows with history.

**Fix.** With [order keys](../../docs/spec/order-keys.md), a trade's ID follows from the member's card and the key alone. Another body meets the first trade in the same slot, and gets `replayed` with its receipt.

**Tests.** `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`, `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestTwoRunningCopiesSaveATradeInFlightOnce`.

# 750. A profile that was made at the factory never traded

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A new member's profile was made and admitted in one place, and copied to its controller. On a ledger with over 20,000 trades, its agent answered 202 for ever.

**Cause.** A copied outbox had to search the ledger for its member's trades before it saved any. It refused a search that long, though the member could have no trade yet.

**Fix.** No file decides any longer whether an order is new, so a copy needs no search. See [order keys](../order-keys.md).

**Tests.** `TestAProfileMadeBeforeItsAdmissionTradesOnceItIsAdmitted`.

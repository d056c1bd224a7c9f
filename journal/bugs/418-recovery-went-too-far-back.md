# 418. `member recover` went too far back

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** It needed archives for a backup that was one trade old, and disabled the outbox when they were down. It revived references whose slips had been deleted, so a standing order got last week's receipt.

**Cause.** Since bug 301 it began where unbroken searches had reached, which on a busy ledger is the start.

**Fix.** It begins after the latest receipt again, and the stamp has one position. A gap behind that doubles nothing, by the [derived ID](../derived-ids.md).

**Cost.** To refuse other bodies from such a gap, give `--from`.

**Tests.** `TestARecoveryNeedsNoBlockFromBeforeItsBackup`, `TestDeletingASlipFreesItsReference`.

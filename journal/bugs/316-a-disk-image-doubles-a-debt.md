# 316. A restored disk image doubles a debt

**Status: fixed in part.**

**Found by.** An independent reviewer, a model, by reading.

**How it showed.** This is what [195](195-a-restored-member-doubled-a-debt.md) left. An image brings back the stamp itself, and a retry saves again.

**Cause.** Nothing on the machine tells a rollback from a restart.

**Fix.** Each process holds its outbox against the ledger before it sends its first draft, if the ledger has grown by at most 20,000 trades, or 1,000 among 40,000 members. Beyond that only `member recover` finds the gap. [The design](../restored-outboxes.md#checking-an-outbox-that-seems-complete) has the other options.

**Cost.** A proof of the tip, and that search, for each process.

**Tests.** `TestARestoredDiskImageDoublesNothing`. `TestARestoredDiskImageDoublesNothingOnALongLedger` is expected to fail.

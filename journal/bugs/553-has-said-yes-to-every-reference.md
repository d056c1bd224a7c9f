# 553. `Outbox.Has` said yes to every reference

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A controller that calls `Flush`, and then skips what the outbox has, never traded from a new or moved folder. It worked with e4252846.

**Cause.** `Has` had come to mean "may be saved", which in such a folder is true of any reference.

**Fix.** It says again whether the folder holds a slip. The agent asks `Fate`.

**Tests.** `TestAnOutboxHasOnlyTheReferencesThatItHolds`.

# 303. A full disk made a lost outbox pass for complete

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Once there was room, a retry saved a second trade.

**Cause.** The stamp was created and not written, and an empty one counted as complete.

**Fix.** An empty stamp means restored, and so does one that vanishes under a running process.

**Cost.** A new stamp is synced.

**Tests.** `TestAnEmptiedOutboxDoublesNothing`.

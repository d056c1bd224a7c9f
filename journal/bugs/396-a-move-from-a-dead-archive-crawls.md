# 396. A move away from a dead archive hardly advanced

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** 60 of 195 volumes reached the new archive in 200 polls.

**Cause.** One survey served both archives, and advanced only when both answered.

**Fix.** Each archive has its own, and a refill waits for none that is away. `sealed_archive_unproven_volumes` says for each when it is whole. The same case now takes 2 s.

**Tests.** `TestAMoveFromADeadArchiveEnds`.

**Cost.** None.

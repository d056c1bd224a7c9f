# 1616. A compacted backup was ruined by the dead office's log

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A backup was made with `.backup`, compacted with `VACUUM`, and restored after a crash. SQLite then called its schema malformed.

**Cause.** The backup had the log's last stamp and another layout. Its cookie was 2, and any cookie up to the log's was accepted, since another program may add an index.

**Fix.** An [adopted](1615-a-backup-from-before-the-upgrade-was-ruined.md) file has a cookie of at least 2^24, which such a backup never has, so the log does not fit it.

**Cost.** None beyond the adoption.

**Test.** `TestALogIsNotReplayedOverABackupWhoseHeaderLooksLikeItsFiles`.

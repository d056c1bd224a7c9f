# 828. Ordinary set-ups of its database stopped the office

**Status: fixed.**

**Found by.** An independent reviewer, a model, on real processes.

**How it showed.** Among the image's files, SQLite failed with an I/O error after some 1,300 trades. On PostgreSQL the office exited after a publication of all tables, and did not start behind PgBouncer.

**Cause.** SQLite had no folder for temporary files. The table `office` had no replica identity. The driver kept named statements in its sessions.

**Fix.** SQLite keeps temporary tables in memory, and the image has a `/tmp` for `audit`. The office sets that identity when it opens a database, and names no statement.

**Tests.** `TestSQLiteNeedsNoFolderForTemporaryFiles`, `TestTheOfficeWritesToTablesThatArePublishedForReplication`, `TestTheOfficeWorksBehindAPoolerOfTransactions`. A first test only counted the named statements of a reading session, and passed while a real PgBouncer still refused the inserts, which were prepared by hand.

**Cost.** None that shows. `BenchmarkFollow` with 100,000 deals, three alternating pairs on four shared cores, took 44, 50 and 30 µs a deal on PostgreSQL before, and 41, 40 and 32 after.

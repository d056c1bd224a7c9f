# 138. An index from before a rollback was taken for the log's own

**Status: fixed.**

**Found by.** A reader of the fix of [bug 130](130-a-lost-end-of-the-log-lost-columns.md). A test of the store then showed it. It was not played on real processes.

**How it showed.** A data folder is rolled back, the node runs on, and its index is then restored from a copy that is older than the rollback. In the test the store claimed a column that its log did not hold, and denied one that it did. Such a node vouches for the column, as in bug 130.

**Cause.** After a rollback the log's files get their old numbers again. A start asked only whether the checkpoint's file was long enough, and read the last record of each recent file. If that is the same record in both histories, as it can be when columns have one size, nothing showed the difference.

**Fix.** Each start draws a number, which every witness that it writes repeats. The checkpoint holds the number of its file. If that file's last witness has another, the index is rebuilt. A damaged witness is passed over, so damage alone causes no rebuild.

**Tests.** Without the fix, `TestAnIndexFromBeforeARollbackIsNotTrusted` printed `the store claims a column that it has lost: segment 2, byte 1062 holds another record`.

**Cost.** Eight more bytes for each sync of a log, and one more read of about 64 KiB at a start. The history is format 3. A file with no intact witness cannot be told apart in this way, and has only its last record read, as before.

**Attempts to break it.** An independent tester played it on real processes at f77fbaa, with four dealers under load, and did not break it. Ten times a node got an index from before its rollback, twice a log from before it, and five times those log files were copied over the new ones. The tester looked for the rebuild in three of the ten, and it came each time. Every node ended with every record, a scrub found nothing, and the clients' record was sound. No index was rebuilt in 39 turns of stops, kills, losses of power, moves and older indexes of the same history, nor when the ends of the last files were zeros or unreadable.

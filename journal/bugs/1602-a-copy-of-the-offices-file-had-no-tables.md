# 1602. A copy of a running office's file had no tables

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A month was closed, the office idled for 70 s, and `books.db` was copied. The copy had 4,096 bytes. Restored, it fills from the ledger with no complaint, so the loss would show only after a write-off.

**Cause.** SQLite's log was copied into the file only after 16,384 further trades, or 256 MB. No page said how to make a backup.

**Fix.** The log is also copied a second after any commit, until all of it is, and before a statement of all members. The office's first page has the steps, and CI runs them. See [the options](../backups-of-the-office.md).

**Cost.** An office that takes under 16,384 trades a second now syncs its log and its file once a second, beside the commits. The next commit then syncs the header of a new log.

**Test.** `TestACopyOfAQuietOfficesFileHasEveryTrade`, and `TestFirstPages`.

# 1603. Restoring a sound backup after a crash ruined it

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The office was killed, and last night's backup was moved into the place of `books.db`. No start gave a statement, and the file stayed damaged.

**Cause.** SQLite replayed the dead office's log over the older file. Nothing in its format ties a log to a file.

**Fix.** Each commit stamps the file's header, and a log whose stamps do not follow from the file's is renamed before SQLite sees it. A log that 0.4.0 left has no stamps, and is replayed as before over a file that has none. See [the options](../backups-of-the-office.md).

**Cost.** One more page of 4 KiB and three pragmas in each commit to SQLite, of which there are at most 20 a second.

**Test.** `TestTheLogOfADeadOfficeIsReplayedOverItsOwnFileAlone`.

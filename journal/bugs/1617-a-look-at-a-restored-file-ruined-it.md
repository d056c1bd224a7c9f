# 1617. One query of a restored file ruined it

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The office died, a backup was copied into its file's place, and `sqlite3` ran a query on it before the office started. The file was damaged.

**Cause.** The log kept its frames long after they had been copied, and the guide said to leave it. Only the office checks whose log it is.

**Fix.** The office empties the log once it has copied it, so a quiet office leaves nothing to replay. The guide's restore now moves the dead office's files away first.

**What has no possible fix in our code.** An office that dies within about a second of a commit, or beside a long reader, still leaves frames. If a backup is put beside them, and another program opens it before the office does, that program's SQLite replays them.
No code of ours runs between the crash and that moment, and SQLite's format has no field that ties a log to a file. The office cannot do without the frames, since only they make its own file whole after a crash, and cannot hide them from the programs that query it while it runs. [The limits](../../docs/limits.md) say so.

**Cost.** One more checkpoint in each quiet second that follows a commit, after which the log grows again. It is skipped while commits keep coming. It was not measured.

**Test.** `TestACopyOfAQuietOfficesFileHasEveryTrade`.

# 1617. One query of a restored file ruined it

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The office died, a backup was copied into its file's place, and `sqlite3` ran a query on it before the office started. The file was damaged.

**Cause.** The log kept its frames long after they had been copied, and the guide said to leave it. Only the office checks whose log it is.

**Fix.** The office empties the log once it has copied it, so a quiet office leaves nothing to replay. One that dies within about a second of a commit, or beside a long reader, still leaves frames, and cannot stop another program from replaying them. So the guide's restore now moves the dead office's files away first.

**Cost.** One more checkpoint in each quiet second that follows a commit, after which the log grows again. It is skipped while commits keep coming. It was not measured.

**Test.** `TestACopyOfAQuietOfficesFileHasEveryTrade`.

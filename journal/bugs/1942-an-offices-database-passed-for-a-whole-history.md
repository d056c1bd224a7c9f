# 1942. An office's database passed for a whole history

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `sealed statement --books` was given the database of an office that was behind. It closed the month at that position with exit 0.

**Cause.** Salvaged books record where the history ends. An office's database has no such record, and neither have the books that 0.4.0 salvaged, which must go on answering. Nothing told the two apart.

**Fix.** An office adds the empty table `followed` to a file of SQLite when it starts. Books with that table and no record answer only for a position that the caller names.
A file on which no office of 0.4.2 has run still looks like books of 0.4.0, and so does not get this check.

**Cost.** One commit, once.

**Test.** `TestAnOfficesOwnDatabaseIsNotTakenForAWholeHistory` and `TestSalvagedBooksRefuseWhatAnOfficeRefuses`.

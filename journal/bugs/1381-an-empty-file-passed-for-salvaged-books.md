# 1381. An empty file passed for salvaged books

**Status: fixed.**

**Found by.** An independent tester, a model, by reading and then with the command.

**How it showed.** Given a file of no bytes or of one, as a failed copy leaves, `sealed statement --books` printed a statement with no lines and exited with 0. The old ledger's part of the month would have gone unbilled.
Files that were cut to four greater lengths were refused.

**Cause.** The command refused a missing file, but SQLite takes an empty one for a new database.

**Fix.** Books that have no trade are refused.

**Test.** `cmd/sealed/testdata/deposit.txt`.

# 332. A database that went back under the office billed wrongly

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** PostgreSQL came back from a backup on a quiet ledger. The statement had 1,000 Wh for 320,000, with exit 0, and `/readyz` was 200.

**Cause.** Answers trusted the position in memory. Only the next commit compared it with the database's.

**Fix.** Every snapshot that an answer reads first checks `office.position`, and so does a probe each second. The office then exits, and catches up at its next start. See [the office's proofs](../proven-tables.md).

**Test.** `TestTablesThatGoBackEndTheOffice`, on both databases.

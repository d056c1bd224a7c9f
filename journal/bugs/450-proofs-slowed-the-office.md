# 450. The proofs of its tables slowed the office by a third on PostgreSQL

**Status: fixed.**

**Found by.** The model that added the proofs, by measuring.

**How it showed.** It took in 16,000 deals a second, where e4252846 took 24,000 and the ledger carries 20,000.

**Cause.** Sums and a second unique index were added to rows that went in by `INSERT`, 256 at a time.

**Fix.** Rows go in by `COPY`, after one query has taken out repeated deals. Both unique indexes and all sums stay. If an index refuses a row that the query did not find, the tables count as damaged. [The figures](../proven-tables.md#cost) are in the design.

**Tests.** The tests of `internal/service/books` run that path. Its speed has no test in CI: `make test-office` times it.

# How the office proves its tables

A restored database ([332](bugs/332-a-restored-database-bills-short.md)) and one flipped bit ([333](bugs/333-a-flipped-bit-bills-wrongly.md)) each gave a wrong bill with exit 0.
The hard case is a row that a query does not return, because it or its entry in an index is gone.

| Option | Why not, or why |
|---|---|
| The databases' own page checksums | PostgreSQL's must be chosen when it is set up. Neither notices a lost write or a deleted row. |
| A checksum in each row, and a scrub | An answer between two scrubs can lack a row. |
| Read all tables for each answer | An inbox would cost as much as the ledger is long. |
| Number each member's trades | A written-off trade that returns would renumber all later ones. |
| **A checksum in each row, and their sum for each range that an answer reads** | An answer checks just what it reads, in the snapshot in which it reads it. |

Only the last was built. There is a sum for each start of a delivery, for each 65,536 positions of a table, for each member's part of 2²⁰ positions, and for the trades that are left out.
A commit adds to a sum and never computes it again, so it cannot cover up damage. Joins moved from SQL into Go, since a join that misses a row leaves no trace.

Writing also reads, to learn whether a deal was accepted before. A damaged index would then have added a second row with sound checksums. So deals and endings each have two unique indexes, and either keeps a repeat out.

The sums' total is checked at the start only. So rows that vanish together with their sums under a running office go unnoticed until then. The checksums have no key, and do not guard against whoever may write to the database.

## The migration

Computing checksums from the old rows would take a minute, and would vouch for any damage in them. Dropping the tables would lose users' views and privileges, and the only copy of a trade that has been written off since.
So the columns are added in place, and the office replaces each row as it reads the ledger again, and confirms answers once that is done, which needs the archives. Until then it [gives them unconfirmed](bugs/448-an-upgraded-office-answers-nothing.md).

The first form billed a lost trade from its old row. A tester flipped a bit in one, and got a wrong bill with a sound checksum. Such rows now move to `unproven_` tables, and the trade counts as written off.
The same tester left an old office running beside the migration, on PostgreSQL. Its rows were taken, with a checksum of 0 by default, so that default is dropped.

## Cost

One run of each, with a million deals of 40,000 members, on three cores that PostgreSQL shared, on a busy machine (`go test ./internal/service/books -run FullMonth -v -deals 1000000`).

| | SQLite before | After | PostgreSQL before | After |
|---|---|---|---|---|
| Deals stored in a second | 38,800 | 28,000 | 29,100 | 18,200 |
| The same, with their signatures checked | 26,000 | 21,100 | 24,300 | 15,800 |
| A month's statement | 1.5 s | 1.8 s | 1.4 s | 1.7 s |
| One inbox | 3 ms | 6 ms | 30 ms | 29 ms |

With 600,000 deals PostgreSQL stored 24,400 a second before and 19,800 after. The first guess was that the members' sums cost most of that. Commits four times as large, which write them a quarter as often, gave 22,300, so they are about half. That was not kept, for its memory.

`COPY` later won that back ([450](bugs/450-proofs-slowed-the-office.md)). These are from the same test on four shared cores of a machine whose load average was over 100, so they compare only with each other.

| PostgreSQL, deals a second | e4252846, two runs | With proofs | With proofs and `COPY`, two runs |
|---|---|---|---|
| Stored | 20,500, 22,900 | 15,300 | 27,100, 27,800 |
| The same, with their signatures checked | 17,200, 19,200 | 13,800 | 18,800, 21,100 |

SQLite spent a fifth of each commit on journals for single statements, which `INSERT OR FAIL` spares. With 600,000 deals it stored 78% as many a second as e4252846 before, and 91 and 92% after, so **it is still slower.**
Ten million deals have not been timed since e4252846.

Of 4,000 bits flipped in a SQLite file, one at a time, none gave a wrong answer (`-run Flipped -flips 4000`).

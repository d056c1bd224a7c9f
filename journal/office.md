# The settlement office

## The problem

At 8315baf there was no month's statement. The example netted one UTC day, put a sale across midnight wholly on its first day, and rounded so that its lines did not add up to zero.
A building had to scan about 16 GB of commitments to list last month's trades. [The guide](../docs/billing.md) and [the specification](../docs/spec/office.md) describe what was built.

Every figure below is one run on six cores of a machine with 32, whose load average was between 50 and 200. Differences of a third mean little.

## Choices that were argued

**The inbox holds pointers.** An office that served bodies would save each member a read. But it would store up to 64 KiB a trade, could forge whatever a member did not check,
and would show the new holder of a name the trades of keys that it never had. So the office lists positions and IDs, and the member reads the ledger, under the ledger's own rules of access.
Four trades at 4 dealers cost 2,328 bytes from the office and 14,179 from the gateways. When the others traded a hundred times as much, they cost 2,336 and 14,181.
The price is up to two single reads of each trade, if every member follows its inbox. That load was not measured.

**A month is closed by a position that the biller keeps.** A table of closed months would be the only state that the ledger cannot rebuild, and would need a backup.

**Energy is spread, and money follows it.** Spreading both would let them disagree in an interval. Whole Wh at a whole price need no rounding, and sums have 128 bits, since ten of the largest deals overflow 64.

**No totals are kept.** Running totals would make a statement instant, but need a version for each position to answer `--as-of`, and a deal for a year would write 35,000 rows.

**One path for both databases.** Inserts of 256 rows through `database/sql` met the target of 20,000 deals a second, so `COPY` was not tried. It is the first thing to try if more is needed.

## The driver, and what nodes pay

| Driver, beside pgx | 500,000 rows with an index | Scanning them | A bare program |
|---|---|---|---|
| modernc.org/sqlite, chosen | 7.6 s | 0.46 s | 20 MB |
| ncruces/go-sqlite3 | 7.6 s | 0.52 s | 23 MB |

The office took `sealed` from 46 to 59 MB. The packages' initialization stayed at 5 to 7 ms. An idle node's private memory rose from 9.6 to 10.7 MB, and the pages that all nodes of a machine share from 26 to 32 MB.
A megabyte a node did not justify a second binary. The lab's clusters start no office, since it would rebuild every trade beside the load.

## The indexes by member

They began as (name, position). That passed the benchmark on an empty database, and the guess that large commits would keep it fast was wrong. Each of 40,000 members has its own last page in each of two indexes,
so once those have spread out, every commit writes up to 80,000 pages. They now begin with `position >> 20`, so that a commit touches only the last million trades' pages. An inbox pays one look-up for each million trades.

| Deals a second | By name | By stretch, then name |
|---|---|---|
| SQLite, empty | 23,700 | 38,600 |
| SQLite, filling to 9.5 million, unsigned | 14,300 | 22,500 |
| SQLite, the last half million | 6,000 | 31,900 |
| PostgreSQL, empty | 27,600 | 24,500 |
| PostgreSQL, filling | not run | 27,600 |
| PostgreSQL, the last half million | not run | 34,400 |

PostgreSQL's lowest figure fell in the machine's busiest minutes. Listing 500 trades went from 14 to 18 ms on SQLite. A deal's ID begins with its expiry for the same reason as the stretch; that gain was not measured.

## The statement

Of the statement and the inbox, the statement was the worse by far: 45 s on SQLite for ten million deals, and 54 s as of an earlier position. SQLite fetched rows in the order of delivery, and so each page many times.
These are seconds of CPU for a million deals, at the density of that month:

| Change | Seconds |
|---|---|
| None | 5.4, 6.2 |
| A cache of 32 MiB for each reader | 4.9, 6.6 |
| Mapping the file | 5.2, 5.4 |
| **Rows in the order of their positions** | 4.3, 4.8 |
| That, and mapping the file | 3.9, 4.6 |
| **Rows in order, and a join for the endings in place of a subquery** | 3.7 to 4.7 |

With the two that were kept, the month took 14.6 s, and 20.6 s as of an earlier position. They explain a third less CPU at most, so most of the fall from 45 s may be the machine's load.
Half of what is left is inside SQLite, and a third is finding each member's line. PostgreSQL took 6.8 s before the join, and was not timed again.

## Kills

`TestKilledAtRandomTheOfficeEndsWithTheTablesOfAFreshRun` kills a process that is nearly always in a transaction, about 30 times for each database.
On a real cluster of 4 dealers, an office on each database was killed 40 times while 98,802 deals were saved, of which an eighth were saved twice and an eighth cancelled.
Both ended with the 234,691 rows of a fresh run, and billed what the traders had recorded. Neither database's own server or machine lost power.

## Left open

- A trade that is written off and later recovered stays lost in the tables until they are filled again.
- A member that has left cannot ask for its last statement, since its retired key may be a thief's.
- Pages of an inbox are not signed, so a member that finds one short cannot prove that to others.
- Strangers could fill the office's 4,096 connections. It now shares the gateway's limiter ([the test](testing-billing-rosters-anchors.md)).

## The figures of the billing guide

`make test-office` gave these figures for 40,000 members, on six cores of an AMD EPYC that other work shared. PostgreSQL
15 ran on the same cores, with its default settings. They are the office's own work, without rebuilding trades from the
dealers or sending answers ([all runs](office.md)).

| | PostgreSQL | SQLite |
|---|---|---|
| Deals checked and stored a second, into an empty database | 24,500 | 38,600 |
| The same, with ten million there | 34,400 | 31,900 |
| A month's statement of ten million deals | 6.8 s | 15 s |
| Its 18 million lines by 15 minutes | 16 s | 47 s |
| One member's month | 18 ms | 8 ms |
| Listing an inbox of 500 trades | 31 ms | 18 ms |

SQLite takes about 330 bytes a deal.

# Totals by member and day

A statement read every deal of its month, at about 2 µs each on a quiet machine. A mean of 900 deals a second is 2.3 billion a month, which would take over an hour.
[The specification](../docs/spec/office.md#totals) describes what was built. [An earlier entry](office.md) had refused totals, for want of a way to answer `--as-of`.

| Option | Why not, or why |
|---|---|
| A row for each member and day, moved by each commit | Two more updates at random places for each deal. The members' sums were just that, and [cost a third to a half of a commit](office-intake.md#the-commit). |
| Such rows, moved in the background | 200,000 updates for each day that is touched hold SQLite's one writer for seconds, and a month is six million rows to read. |
| A layer of totals for each stretch, never changed | It answers `--as-of` by itself, but a month has 2,200 layers, so a statement still grows. |
| Totals by quarter of an hour, which suit every zone | They are nearly as many as the deals. |
| **One packed set for each day of one zone, as of one closing** | A roll-up rewrites a few megabytes. A statement goes from that closing to its own by the comparison that gives corrections. |

Only the last was built, so the others' costs are arithmetic. Since the totals are of a [closing](closed-periods.md#the-closing-names-its-positions), a trade that returns needs no case of its own, and neither does a cancellation or an adjustment.

To repeat an old month, the comparison would read every trade since. So each day notes the runs of 65,536 positions that have a row about it, and the rest are passed over. One late deal costs its run.

A sale of over 16 hours is in no totals, since one for a year would rewrite 365 days. Statements read those. So do lines by interval, and items, which are as many as the deals.

## Measurements

`go test ./internal/service/books -run FullMonth -v -deals N` has 200,000 members deal at random through June, and bills in Berlin. These are single runs on three cores of a Xeon at 2.8 GHz,
which PostgreSQL and other tests shared, at a load average over 100. SQLite's file was in memory. The times leave out sending the lines.

| | PostgreSQL, 2 million deals | 20 million | SQLite, 2 million | 20 million |
|---|---|---|---|---|
| The month's statement, 200,000 lines | 5.6 s | 8.0 s | 6.6 s | 6.0 s |
| As it was closed 100,000 deals earlier | 5.1 s | 9.6 s | 7.4 s | 6.8 s |
| A month of UTC's days | 5.6 s | 8.9 s | | 8.3 s |
| One member's month | 41 ms | 826 ms | 5 ms | 37 ms |
| One day's items, which are 138,000 and 1.4 million | 1.6 s | 18 s | 2.1 s | 11 s |

The larger month has about twice the accounts, since in the smaller a member deals on only half of the days. They cannot pass 200,000 a day, and the larger month has nearly reached that.
The test checks only that the lines add up to zero. Smaller tests hold the totals against the rules. No month with adjustments, and none of the real size, was timed.

## One member's answers

A member's statement goes by its own trades. Its first form proved each deal's standing by the whole list of changes to that delivery, so with meter readings each household would have read everyone's adjustments.
It now finds them [from its own trades](../internal/service/books/ownchanges.go). For the same reason, a watcher that catches up reads a list of the voids, where it read all trades of `settlement`. Neither gain was timed.

It still reads each of the member's trades since the ledger began, twice, so a busy member's statement grows with its history.

# The office's one writer

**The problem.** On the grid an office fell behind while a third of its cores were idle, above all while watchers came over from a lost one. Its commits and their news are each made by one goroutine, so we timed those alone, and beside watchers that catch up.

`BenchmarkFollow` judges each deal, commits it, makes its news, and keeps the lists and the totals. It opens no trade and has no sockets. With `-rate 20000` it times each deal from its arrival to its news.
With `-pagers 1000`, so many watchers ask for one page after another. Unless a table says otherwise, each figure is one run on four cores of a shared Xeon, with PostgreSQL on the same cores.

**The floor** is about 15 ms: a round of 256 is judged in 4 ms, and 512 deals are committed in 10. The writer takes 11 to 14 µs a deal in commits of 4,096 or more, so it binds at about 75,000 a second.

## What waited for what

| Found | How |
|---|---|
| The writer alone was not short. It took 70,000 deals a second on SQLite, and 74,000 on PostgreSQL. | The benchmark with no rate. |
| **Pages slowed it on SQLite,** and took the wait from 49 and 83 ms, at the median and the p99, to 92 and 297. | Eight cores would make eight pages at once. The driver has one lock for all memory in the process, and SQLite has locks that all connections share. A profile of locks showed both. |
| Two fifths of a page went to parsing its queries, which allocates under that lock. | A profile of CPU. |
| The news read each commit back, and then asked two queries for each delivery. It held that delivery's lock meanwhile, and so did pages. | By reading, and then by counting. See [bug 1843](bugs/1843-one-member-could-slow-the-intake.md). |
| A deal waited 25 ms on average for the gap between commits. | By arithmetic, and the table below. |
| Roll-ups and members' lists held the writer for 43 ms and 19 ms at most. They were left alone. | Each hold was timed, over 1,200,000 deals. |

## The changes

The first four were made together, and were not timed apart. Beside the pagers they took SQLite from 92 and 297 ms to **55 and 86,** and from 8,400 pages a second to 10,400. PostgreSQL went from 64 and 105 ms to 50 and 83.

- **News is made from the postings in memory.** It reads the tables only if a trade has returned since the commit, or 65,536 trades wait. It now takes four queries and two rows for any number of deals and deliveries. Pushes no longer show damage that a commit has just suffered, but they say what the ledger does, and statements still verify the tables.
- **No lock is held during a query for endings.** Two readers may fetch the same ones, and the later result stays.
- **Each connection to SQLite parses a query once.** An [earlier try](prototypes/parse-queries-once.patch) did so once in each transaction, and gained nothing, since a page asks each query only once.
- **On SQLite, pages get a quarter of the cores,** and two at least. On PostgreSQL they mostly wait, and keep their eight connections.

Then **a commit begins as soon as 512 trades wait,** and only smaller ones keep their gap of 50 ms.

| A commit begins at | SQLite: median and p99, ms | Its µs a deal | PostgreSQL: median and p99, ms | Its µs a deal, with the server's |
|---|---|---|---|---|
| The gap alone | 50 and 90 | 48 | 49 and 80 | 42 |
| **512 trades** | 25 and 51 | 44 | 29 and 92 | 45 |
| 256 trades | 21 and 52 | 54 | 19 and 43 | 52 |

256 would gain a few more milliseconds for a sixth more CPU, of which an office on eight cores has little to spare. Small commits are dear: in `BenchmarkCommit` a deal takes 24 µs in commits of 512, and 12 in those of 4,096.
But a commit takes all that has come during the one before, so they grow by themselves when the writer is short of time.

**Not built.**
- A smaller limit on a commit would smooth the news of an office that is behind. But a database 30 ms away pays about a dozen round trips for each, and with 8,192 it would by arithmetic no longer hold 20,000 a second.
- Pushing before the commit would save about 10 ms. But only the insertion tells whether an acceptance repeats a deal, and a page must find whatever has been in the news.

## Three releases in turn

Each build ran three times, in turn, on the same four cores, while the machine's load average was about 40. A run has 100,000 deals at 20,000 a second, or 150,000 at full speed. These are all the runs, in order.

| | 0.4.0 | 0.4.1 | With these changes |
|---|---|---|---|
| SQLite alone: the median, ms | 50, 52, 56 | 50, 57, 53 | **26, 32, 30** |
| Its p99 | 87, 92, 86 | 84, 90, 98 | 51, 64, 64 |
| Its µs of CPU a deal | 42, 48, 52 | 44, 57, 48 | 45, 51, 48 |
| SQLite beside pagers: the median | 103, 74, 73 | 75, 153, 161 | **31, 42, 36** |
| Its p99 | 217, 139, 117 | 117, 423, 314 | 56, 92, 115 |
| Its thousands of pages a second | 19, 24, 24 | 13, 9, 9 | 13, 9, 10 |
| PostgreSQL alone: the median | 62, 70, 70 | 69, 72, 65 | **29, 31, 34** |
| Its p99 | 94, 111, 117 | 109, 106, 101 | 51, 62, 70 |
| PostgreSQL beside pagers: the median | 91, 79, 64 | 68, 76, 69 | **29, 31, 36** |
| Its p99 | 210, 145, 106 | 125, 137, 112 | 61, 66, 95 |
| Its thousands of pages a second | 4.4, 4.3, 5.4 | 2.8, 2.8, 2.9 | 3.3, 3.2, 2.4 |
| Thousands of deals a second at full speed on SQLite, from the worst run to the best | 69, 69, 70 | 61, 74, 79 | 73, 91, 92 |
| The same on PostgreSQL | 65, 71, 75 | 61, 69, 73 | 59, 77, 89 |

So 0.4.1 had not slowed the intake by itself, as we had feared. But it halved the rate of pages, probably since each now looks for its deals' adjustments, and for amendments. **That is not won back:** on SQLite a page is cheaper again, and gets fewer cores.

## What stands in the way

- Half of the 30 ms that are left is the wait for 512 trades in this benchmark's steady stream, and the rest is the floor. A real office gets whole blocks, and opening those takes far longer than all of this.
- A page of a few trades takes up to eight queries. At 10,000 a second, the 17,000 watchers that come over from a lost office take under 2 s. On a distant PostgreSQL each query is a round trip, and they are not pipelined.
- Over 1,200,000 deals, single commits of 1,000 took 100 to 190 ms four times. That was not traced, and may be the disk or the benchmark's own large heap.

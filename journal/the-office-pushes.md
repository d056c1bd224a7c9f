# How the office pushes trades

This is the office's side of a watch. [watching-the-inbox](watching-the-inbox.md) has the member's, and [the specification](../docs/spec/office.md#watches) has the result.

## The problem

Members polled their inboxes, and rebuilt each trade through a gateway. A study of d4cfc1f8 measured 950 polls a second on a core of the office, and found that hearing of a deal cost dealers and gateways more than saving it.
Its prototype pushed trades from a queue, before their commit and by key, after a first listing. A review showed that it gave cancelled and repeated deals as live, and sent members back to the gateways after every reconnection.
An idle watcher took 55 KB there, and one process admitted about 10,900.

The aims were a p99 of 300 ms from a block until its trade is verified, 200,000 idle watchers on one core with 20 KB each, and one member that hears 2,000 deals a second.

## One cursor, and two places to read from

Only the last option was built. The figures for the others are estimates.

| Option | Why not, or why |
|---|---|
| Wake each party at a commit, and run the inbox's query for it | That is 40,000 transactions a second at the peak, or about 12 cores. Proving a busy member's list also reads its whole stretch of 2²⁰ positions each time. |
| Send from the files alone | A file cannot know that a deal was cancelled later, and finding one member's trades would need a second index. |
| **Read each commit back once, for all, and keep up to 4,096 entries at hand for each watcher** | The entries come from the same function as an inbox's, so they cannot differ. A watcher that has more waiting simply reads the database from its cursor. |

The decision of what to send next is a pure state machine, `progress`. A test drives it through 500 random histories, with lags, reconnections and returning trades.

**Endings.** To prove that a deal has not ended, an inbox read all endings of deliveries within 4,096 s. With one deal in a hundred cancelled, that is 800,000 rows for each commit at the peak.
A look-up by deal would be quick, but would not notice a missing row. So the office keeps each delivery's proven endings in memory, reads only the new ones, and checks the running sum against the table's. Inboxes now use that too.

**Voids.** The first form missed that a party is not named in the void to the other party, which is the trade that ends the deal. An independent tester, a model, found that.
The first cure looked the voids up by an index with no sum, and the test that flips bits in the database lost a notice within 120 flips. The second finds them through the proven list of their one author.

**Trades that return.** An office knows what it once lacked, but not what another office lacked when that one gave out the cursor. So every new watch gets all of the member's trades that the ledger has written off, until their proofs expire.
That repeats a few records. A token that names the office's run would spare only the reconnections to the same run, which are the rare ones.

## The files

| Option | Why not, or why |
|---|---|
| Proofs in the tables | They are about four times the size of a deal's rows, would pass through the one writer and its log, and would have to be deleted row by row. |
| Files that are synced before each commit | It puts a sync into every push, and a restored database or a lost folder still needs a way to mend. |
| **Files that are never synced, checked at every read, and mended from the ledger** | One mechanism serves a crash, a flipped bit, a full disk, a lost folder and an earlier build's database. The schema did not change. |

Mending takes a whole file of 65,536 positions, since reading one member's trades would link them for the dealers. Expiry goes by the ledger's time, so that a wrong clock removes nothing.
An upgrade could have filled the database's disk with a week of proofs, so the oldest expire early when the disk is nearly full.

## Several processes

A process here may hold 20,000 files. Only the last option was built.

| Option | Why not, or why |
|---|---|
| More addresses in `office.toml` | Adding a process would change 200,000 profiles. |
| Several whole processes on one port | Each needs the roster, 16 connections to the database, and its own reading of every commit. Statements need the writer's state. |
| Processes that only end TLS, with the streams multiplexed behind them | It needs flow control for each stream, and copies every proof twice. |
| **Hand the socket to a worker after reading the TLS hello** | There is one port and nothing to set up. A worker calls the same interface as the local server, over a socket, and reads the files itself. |

The gateway's frames did not fit, since they carry calls with one answer each. Its limiter of connections did, once a watch no longer weighed as much as an HTTP connection.
The retry schedule was left out: the office refuses nobody for being busy, and members spread their own reconnections.

## Measurements

`TestAnOfficesWatchersAtScale` ran real processes on three cores of a shared EPYC, with SQLite on a disk. The ledger had four dealers, which shared those cores with the gateway, the office and the members.
The other cores were busy, with a load of 35 to 180, and the same handshake took from 0.8 to 2.1 ms as that varied. So CPU times are rough, and are likely high.

### 15,000 idle watchers

| Build | Cores | Memory for each |
|---|---|---|
| All in the first process | 0.106 and 0.093, with the end of their opening | 24.8 and 24.2 KB |
| 4,096 there, and the rest in a worker with one thread and 15% of garbage | 0.094, and 0.131 under a profiler | 21.8 and 21.6 KB |
| The same, with 1 ms of slack for timers and no cgo | 0.079, of which 0.004 is the office's own | 21.9 KB |

A watcher holds 11 KB of heap, two thirds of it in TLS, and 4 KB of stack. The rest was garbage. In the worker each took 18.3 KB in all.
**So 200,000 would take 1.0 core and 18.5 KB each, by arithmetic. That just meets both limits, and 15,000 miss the limit on memory,** since the first process weighs more among so few.

The guess that one thread would save a third of the CPU was wrong. A ping costs about 150 µs, and most of that is the kernel waking a cold process. A fifth was Go's monitor thread, which the slack is for.
An idle member costs about 1.5 MB a day, by arithmetic: 2,880 pings with their packets' headers, and 96 steps.

Admitting a watcher took 0.8 to 1.3 ms of the office's CPU in four runs of five. So 200,000 that return within 30 s need five to eight cores, which the workers can use.

### From a block until the maker has verified its deal

| Load | Median | p99 | Worst | The office's CPU for a deal |
|---|---|---|---|---|
| One maker of 2,000 deals a second, in two runs | 76 and 82 ms | 114 and 122 ms | 144 ms | 0.25 ms |
| The same beside 15,000 idle watchers, on a busier machine, in two runs | 84 and 102 ms | 157 and 232 ms | 260 ms | 0.29 and 0.32 ms |
| 300 makers of 300 a second | 28 ms | 46 ms | 60 ms | 0.49 ms |
| 20 makers of 100 a second, with 16 dealers | 38 ms | 51 ms | 55 ms | 0.87 ms |

The clock starts at the block's own time, which is before it is agreed. The deals were split beforehand. In a first run they were not, the three cores made only 1,051 a second, and the p99 was 349 ms.

### What it costs the intake

An office refilled an empty database with 50,000 deals from seven dealers, alternately with and without making proofs, storing them and reading commits back.

| | CPU for a deal, in three runs | Time |
|---|---|---|
| Without | 194, 172 and 209 µs | 4.3, 3.6 and 4.6 s |
| With | 202, 196 and 203 µs | 4.3, 4.1 and 4.2 s |

That is about 5%, and within the noise. The files took 1,172 bytes a deal, which is 2 TB for a day of 20,000 a second.

### Not measured

Nothing ran with 64 dealers, at 20,000 deals a second, with more than two processes full of watchers, or over a real network. PostgreSQL was tested, and not timed.

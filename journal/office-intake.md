# How fast an office takes deals in

The target is 40,000 deals a second into PostgreSQL, and the crest's 20,000 into SQLite, with 200,000 members. On the grid an office took 13,000 a second from the ledger.

All times below are from three cores of a Xeon at 2.8 GHz, on a machine whose load average was 100 to 300. They are single runs, so the CPU times compare better than the clock's.

## The commit

One writer commits, so its time for a deal bounds the rate: 25 µs for 40,000 a second, and 50 µs for 20,000. `BenchmarkCommit` times it with 327,680 deals stored, in commits of 4,096.

| µs a deal | SQLite | PostgreSQL, by the clock | The office's CPU | The server's CPU |
|---|---|---|---|---|
| Before | 99 | 86 | 26 | 72 |
| The members' sums kept in memory, and stored once for each stretch | 71 | 43 | 14 | 35 |
| And no indexes by member | 30 | 32 | 13 | 18 |
| And COPY's own format, no look-up of repeats, and the lists filled beside the database's work | | 28 | 9 | 17 |
| The same, in commits of 32,768, as when the office is behind | | 22 | 8 | 17 |

**The sums.** With 200,000 members, hardly two deals of a commit share a party, so each deal moved two rows of `sums`. Larger commits had helped with 40,000 members, and no longer did.

**The indexes by member** took two insertions at random places for each deal. In SQLite each also dirtied a page that the commit then wrote, and that the statement's journal copied.
The table `parties` has one row for each member and stretch, written in order, which is a fifth of a row for a deal. The first form kept the indexes and moved only the sums, in 256 groups by a hash.

A list's absence has to be proven too. A sum for each member would have doubled the rows, and one for each group of members would have made every look-up read the group.
So each row names the next member, as DNSSEC's records do. An old row that a lost write leaves behind would pass its checksum, so each look-up is also held against `returns`.

The price is paid by the SQL views, which scan the stretch that is being filled. That took 0.8 s for 950,000 trades. A start also reads that stretch again.

**Repeats.** Each deal was looked up before its `COPY`. Now the `COPY` goes first, under a savepoint, and the office looks only for 16 commits after it has met a repeat. PostgreSQL logs each such meeting as an error.

**The roofline.** What is left is two rows and four insertions into B-trees: two by position, and the two unique ones by deal. PostgreSQL's one session spends 17 µs on those, which is 58,000 deals a second.
Going further takes a second session, and so gives up the one transaction, or takes one of the two indexes that each keep a repeat out. Neither was tried.
In SQLite a tenth is still the journal for single statements, and a fifth is binding values.

## From verdict to push

`BenchmarkFollow` also checks each signature, reads each commit back for the watchers, and keeps the lists and the totals. It rebuilds no trade, and stores no proof.

| | SQLite | PostgreSQL |
|---|---|---|
| Deals a second on 20 shared cores, over 1.3 million | 49,100 | 55,400 |
| On three cores, beside another test, over 400,000 | 27,800 | 28,600 |
| There at 20,000 a second, a deal's wait until it can be pushed: p50 and p99 | 78 and 630 ms | 132 and 772 ms |

## The stream

The grid's profile had the writer at 58% of one thread, and the machine a third idle. So the commit was near its limit, but was not what bound. 63% of the office's CPU was rebuilding trades, which is parallel.
The stream's 256 steps held about 56,000 trades, which at 13,000 a second is 4.3 s. That is about as long as a gateway gives a read, so one stuck read in each window would explain the rate. This is an inference: the grid recorded no read's time.
Three gateways had shed 10% of their reads. See [bug 1021](bugs/1021-one-stuck-read-held-settlement-for-seconds.md).

`go test ./client -run NoisyGateways -v -noisy-entries 2000` follows 40 entries a second through 20 gateways in simulated time. One read in 30 takes 4 s, and so do all at three gateways. Each run draws its own order of gateways.

| A trade's wait | Runs | p50 | p90 | p99 | Reads for 2,000 entries |
|---|---|---|---|---|---|
| Before | 2 | 0.8 to 0.9 s | 1.6 to 2.4 s | 3.8 to 3.9 s | 2,067 |
| An overtaken entry is hedged after twice the median | 3 | 0.4 s | 0.7 to 1.1 s | 0.9 to 2.3 s | 2,075 |
| And its wait does not grow with the tokens that are spent | 4 | 0.4 to 0.5 s | 0.7 to 2.6 s | 1.0 to 3.7 s | 2,076 |
| And a hedge that wins gets its token back | 4 | 0.4 to 0.5 s | 0.8 to 2.8 s | 3.4 to 3.8 s | 2,075 |
| **And the second hedge is as prompt** | 6 | 0.4 s | 0.7 to 0.8 s | 0.9 to 1.1 s, and twice 3.5 s | 2,075 |

The guess behind the third and fourth rows was that the budget bound, and it was wrong at this rate of stalls. The bad runs fit a first hedge that goes to a starved gateway, which is never shunned while it only loses as a hedge.
Both changes were kept, since the budget earns one token in 25 reads, and the grid shed more than that. Neither has been shown to gain anything by itself. The two runs with a p99 of 3.5 s were not traced.

The stream now also reads 1,024 steps ahead, since twenty gateways at their shortest beat fill 256 in about a second. That and the claim of the grant were not measured.

**The push still waits for the commit,** which takes about 0.1 s at the crest. An entry's `repeats` and `ended_by` come from the tables, and a cursor must not run ahead of what a restart finds there.

**What binds next** is the CPU. On the grid a deal cost the office about 350 µs, of which 220 µs was rebuilding it. So 20,000 a second take about six such cores, and 30,000 take nine, before any watcher.

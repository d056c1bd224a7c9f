# Finding duplicates: a table in memory for each birth

Figures are from a 32-core Xeon, shared with other work. They count the CPU time of the whole
process, background work included.

    go test ./internal/storage/store -run '^$' -bench IDs -benchtime 1000000x -cpu 2

## The problem

A trade takes one position however often it is sent, and IDs never expire. So every dealer asks, of
every trade, whether all history has its ID, and then adds it. The answer decides a vote, so it
must be exact. The budget was 0.5 µs a trade, which is 0.64 cores for 64 dealers at the peak.

## Options

1. **A Get and a Set in Pebble** for each ID, with Bloom filters, no write-ahead log, a 16 MB
   memtable and a 64 MB cache. It stays in the benchmark as the yardstick.
2. **Buckets.** An ID starts with its birth, in units of 8 s. Each birth has a hash table in memory.
   One search of the index shows that the birth is new, and after that the table alone answers.
   A cold table is sorted and handed to Pebble as a finished file.

A million IDs, each checked once and then added, at 514d2aa:

| Births | Pebble | Buckets |
|---|---|---|
| Honest, 160,000 to a birth | 3.5 µs | 0.51 µs |
| 5% at random over all time | 4.7 µs | 0.89 µs |
| Honest, but IDs share their next 9 bytes | 3.3 µs | 0.69 µs |
| All the same | 6.5 µs | 1.5 µs |
| The first and the last possible | 6.3 µs | 1.6 µs |
| All at random | 6.3 µs | 10.5 µs |

With four million honest IDs, two runs gave 3.4 and 3.5 µs against 0.47 and 0.44 µs. Both keep about
25 bytes an ID. We chose buckets: seven times cheaper, with no allocation for an honest trade.

Buckets lose when every birth is a lie, as Pebble's memtable is then the better buffer. The cost of
lies also grows with history, since they are searched for on disk and make tables overlap. With two
million IDs (a07699e), 5% at random cost 2.0 µs, and a single birth 4.8 µs. We accept that, as it takes
admitted members and costs no right answer. If it is ever seen, gateways could refuse births in the
future and ration those in the far past.

These figures leave out the hash that makes an ID from its commitment, which was 0.2 µs in the
profile of `BenchmarkSave`. That profile also had adding an ID at twice its cost here, with manifests
and columns competing for the processor's caches.

## Steps and wrong guesses

- The first version took 0.60 µs (954fecd). We expected the sort to be the largest part. It was the
  loop that fed the sorted IDs to Pebble, which followed a list of indices and missed the cache at
  each. Sorting the entries themselves, and sizing a bucket from the birth before, gave 0.43 to
  0.59 µs in three runs (a07699e).
- At first every new bucket searched the index for its birth. That is a range search, which no filter
  helps, and two million random births did not finish in 25 s. Now only a lookup searches, and lookups
  make at most 1,024 buckets (bb15311).
- We thought of keeping the latest birth on disk, in place of the search. One trade born in the far
  future would spoil it for ever, so it was not built.
- Writing all buckets at each checkpoint would split the current birth over two tables, which Pebble
  would then have to merge. So a bucket waits out one whole interval, and a start applies up to two
  intervals of blocks again. A start takes 0.2 to 0.3 s of CPU in all.

# Storage: a log of segments, with Pebble as its index

Figures are from a 32-core Xeon, shared with other work, on ext4. They are single runs, and count
the CPU time of the whole process. [The spec](../docs/spec/storage.md) has the formats.

## The problem

Every node keeps 205 bytes of each 2 KB trade for ever: a commitment of 101 and a piece of 104.
They arrive in values of tens of kilobytes, under random keys, and never change. With 64 dealers
on one machine at the peak, each microsecond a trade costs 1.3 cores.

## Segments or Pebble values

Both are in `BenchmarkRecords` (954fecd): two million trades in batches of 250, with a sync every
16 batches. Pebble had a 16 MB memtable, a 64 MB cache and no compression.

    go test ./internal/storage/store -run '^$' -bench Records -benchtime 2000000x -cpu 2

| | CPU a trade | Bytes written a trade |
|---|---|---|
| Values in Pebble | 1.83 µs | 750 |
| Segments, with places in Pebble | 0.42 µs | 217 |

Pebble writes each value to its log, to a table, and again at each compaction, and this run was too
short for deep levels. We chose segments. They also make thinning old history a matter of removing
files. We did not try Pebble's blob files, which would spare the compactions but not the log.

## The whole store

`BenchmarkSave` does what a dealer of 64 does at the peak, apart from checking for duplicates, and
then restarts and reads at random. Run it as above with the number of trades.

| Trades | CPU a trade | Kept a trade | Live heap | CPU to start | Read a manifest and column | Look up an ID |
|---|---|---|---|---|---|---|
| 400,000 (e6b42ea) | 0.99 µs | 230 B | 28 MB | 259 ms | 66 µs | 0.5 µs |
| 4,000,000 (e6b42ea) | 1.48 µs | 254 B | 15 MB | 182 ms | 65 µs | 10 µs |
| 40,000,000 (514d2aa) | 1.63 µs | 255 B | 19 MB | 268 ms | 115 µs | 35 µs |

In the first row all IDs are still in memory. The heap leaves out Pebble's cache of 6 MB. Of the
255 bytes, 205 are the trade's, about 25 the ID's, and about 25 a share of the batch's header and
certificate and the block's seal. That last part is about 6 KB a batch, so **it is batch size that
decides whether a node keeps under 300 bytes**: by arithmetic, a batch needs some 90 trades.

Key shares (`-bench KeyShares`, 954fecd) cost 0.74 µs a trade with an fsync for each batch, and 0.51 µs
with eight writers sharing them.

## Skip damage, do not cut at it

A log that stops at its first bad checksum cannot tell a torn tail from a flipped bit, and so may
drop synced records in silence. We never stop: the reader finds the next record by a marker, and each
run starts a new segment. What is left is to report the difference, for which a witness after each
sync is enough. The marker is random for each node, because columns hold bytes that strangers choose.

## What failed

We expected Pebble to report a failing disk as errors. Failing each write in turn
(`TestEachWriteFailsBothWays`) found three ways in which it does not. `pebble.go` deals with each.

- A failed sync of its directory is a panic (fixed in 159d188).
- `Open` never returned on a full disk. We blamed compactions and wrote a scheduler to stop them,
  which changed nothing. It was a flush: Pebble creates empty write-ahead logs even when told to keep
  none, flushes when it finds one, and retries a failed flush for ever (159d188).
- After a failed manifest write it calls its logger's `Fatalf`. If that returns, it goes on with its
  levels half updated. Only its own checks, which the race detector turns on, showed this (514d2aa).

We first gave it a cache of 2 MB. The memtables are charged to the cache, so lookups read their
filters from the file again and again, and took a sixth of the profile. It has 6 MB now (a07699e).

## Can the tests fail?

Six bugs were planted by hand, and each was caught: no fsync in `Sync`; no sync of the log before the
index writes a table; a checkpoint that does not lag; a birth always taken to be new; IDs dropped
that arrive during a checkpoint; and answers not cut off at the tip.

Under the race detector Pebble takes a stack trace for every table that it opens for a lookup, and the
sweeps of faults take many minutes. With `-short` they try a sample. Run them whole without `-race`.

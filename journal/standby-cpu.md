# What the index costs a standby

## The problem

On the grid at 20,000 trades a second, 536 standbys used 1,870 µs of CPU a trade, against a floor of 640. Four profiles, of 5.3 s of CPU in all, gave:

| Work | Share |
|---|---|
| Pebble's compactions, mostly of IDs | 20% |
| Checking manifests and columns | 18% |
| Storing them | 12% |
| Writing tables of IDs at checkpoints | 9% |
| Putting IDs into their hash tables | 6% |
| Hashing IDs | 5% |
| Receiving | 4% |

## Merging tables of IDs

Each table repeated the last entry of the one before, so that Pebble would merge them ([bug 46](bugs/46-index-tables-grow.md)). That rewrites the growing table again and again.
These are single runs of `BenchmarkSave` with 12 million trades, side by side on a busy machine:

| Option | Compaction | CPU a trade | Tables |
|---|---|---|---|
| Link every table, as before | 14.6 s | 2.68 µs | 29 |
| Link none | 1.4 s | 1.45 µs | 51 |
| Break the link at every second; every fourth | | 1.71; 1.95 µs | 35; 24 |
| Raise Pebble's threshold for level 0 to 12 | 1.1 s | 1.53 µs | 50 |
| Raise it to 40 | 9.3 s | 2.25 µs | 20 |

Linking none is the cheapest, and brings back a table for each checkpoint. With a threshold of 12 Pebble had hardly merged at all by the end, for a reason that was not found, and with 40 lookups of other keys cost half as much again.
**Chosen:** large tables stay apart until there are 20, and one table of two entries then spans them, and is compacted by hand. An ID is rewritten once (`TestABusyLedgersIDsAreRewrittenOnce`).
[An earlier entry](age.md) rejected compaction by hand because a false birth would have it rewrite all history. So the span is measured first, and the merge runs in the background.

At the peak the first merge comes after four minutes. A shorter run sees none, and flatters the change by about 0.35 µs a trade on each node.

## Each change's gain

One pair of runs with 24 million trades, by their profiles:

| Change | Before | After |
|---|---|---|
| Merging once | 1.20 µs | 0.48 µs |
| Hashing a bucket only for a lookup; dealers still pay for it then | 0.25 µs | 0.02 µs |
| Hashing IDs in lanes, with AVX-512 | 0.19 µs | 0.12 µs |
| The whole store | 2.79 µs | 1.69 µs |

By the grid's shares that is a fifth to a quarter of a standby, which leaves about 1,450 µs, and [the chain](standby-chain.md) adds the sending that it takes from dealers. This was not measured on the grid, and the floor is not reached.
What remains is the checks, the writes, the first writing of each ID (0.23 µs), and the lookups in Pebble for each batch (0.34 µs).

[A second reading](second-reading.md) records an independent check of these changes.

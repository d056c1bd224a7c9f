# Looking for IDs that have no birth

## The problem

An outbox's IDs [all have one birth](derived-ids.md), so a dealer looks for each in its index on disk ([430](bugs/430-derived-ids-show-and-cost-more.md)). At the peak it has 50 µs for a trade.
`BenchmarkUndatedIDs` gave this before the change, once, on three cores of a busy machine, with the index in memory and without cgo, as releases are built.

| Millions of IDs | A check | In the slowest block of 500 | CPU to save an ID | Bytes rewritten for it |
|---|---|---|---|---|
| 1 | 12 µs | 56 µs | 0.4 µs | 0 |
| 10 | 25 µs | 141 µs | 2.4 µs | 62 |
| 30 | 20 µs | 74 µs | 3.9 µs | 117 |
| 100 | 35 µs | 102 µs | 5.0 µs | 149 |

So the cost follows the index's levels, of which each tenfold adds one. Three other things made it worse. The newest tables' filters outgrew the cache, and were then read whole for one ID. Past 64 tables, most looks opened a file. And reads waited for each other.

## The options

| Option | Verdict |
|---|---|
| A filter on every table | Not built. Pebble reads one whole, which is 6.7 MB for a full table, so it helps only while all are in memory. That is 1.25 bytes an ID, or 2 GB for each day at the peak. |
| One filter of a fixed size | Not built. One of 128 MB is full after 100 million IDs, which is 83 minutes at the peak. It would mend the benchmark, and no long ledger. |
| Sorted IDs and one iterator | 36 to 42 µs against 49 at 100 million, with as many reads or more. A batch's IDs share few blocks. |
| A hash table on disk | Not built. It takes one read, but writes a page for each ID, and e4252846 could not read it. |
| **Up to 32 searches at once, 24 MB more cache, and 512 open tables** | Chosen. No stored byte changes, and the same look-up gives each answer. |

Overlapping had been tried and undone, on two cores and with no disk to wait for.

## The result

Old and new ran in turn, three times, on batches of 333. The deep index has 30 million IDs in 420 small tables, about as many as 2 billion IDs make.

| Index | Before | After | CPU before | CPU after |
|---|---|---|---|---|
| 100 million IDs, in memory | 36 to 43 µs | 18 to 20 µs | 42 to 50 µs | 47 to 54 µs |
| Deep, in memory | 77 to 83 µs | 22 to 27 µs | 118 to 129 µs | 59 to 75 µs |
| Deep, on a shared virtual disk, with no page cached | 557 to 619 µs | **159 to 173 µs** | 385 to 442 µs | 209 to 224 µs |

Alone, in one run each: a cache of 48 MB took 49 µs to 33, sixteen searches took it to 32, and 512 open tables took the deep index from 92 µs to 43.

## What is left

Memory is bounded, but time is not. The peak fits while the page cache holds the index, at 23 bytes an ID. Beyond that, this disk and three cores checked 6,000 outbox trades a second.

A year of unbroken peak is 630 billion IDs, in 110,000 tables on six levels. By arithmetic a check then opens three tables and makes about 20 reads, which is 400,000 a second. That was not run, and we do not expect one disk to carry it.
No exact set of random IDs can do with less than about one read for each, in bounded memory. The cure is a true birth in the ID, which an outbox that is restored cannot know. No cluster was run on an index of these sizes.

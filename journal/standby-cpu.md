# Where a standby's CPU goes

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

## One write for a reply

Later profiles of standbys on the grid had 89 s of CPU in all, from the runs with faults and overload.

| Work | Share |
|---|---|
| Writing to the page cache, syncing and evicting | 18% |
| Copying and clearing memory, mostly into fresh buffers | 17% |
| Hashing commitments, trees, columns and IDs | 13% |
| TLS and sockets | 10% |
| Checking blocks and their seals | 7% |
| Look-ups in Pebble, about 20 for each batch | 5% |
| Fingerprints | 3% |

A standby wrote each manifest and each column by itself, about 30 KB at a time. A small C program wrote 1 MB between syncs on ext4, twice for each row:

| How | Kernel's µs for each MB: writing | Syncing | Evicting |
|---|---|---|---|
| 25 KB at a time | 925, 992 | 599, 620 | 285, 327 |
| The same, without the check of the file's length | 872, 865 | 688, 637 | 275, 270 |
| The same, with the file allocated first | 770, 764 | 518, 670 | 297, 300 |
| 250 KB at a time | 538, 431 | 394, 381 | 156, 114 |
| **1 MB at a time** | 372, 371 | 285, 320 | 98, 80 |
| 1 MB, past the page cache | 223, 182 | 105, 87 | 6, 4 |

We had believed that only writing past the page cache would help, which needs aligned records and so a new format. A large write gets two thirds of that gain with the same bytes on disk, presumably because the kernel then caches it in large pages. Older kernels may gain less.
So a reply's batches now share a write, and so do the spares of one batch at a dealer. Records that share a buffer leave the cache together, however often one is read.
Hashing or cloning a block also grew a buffer from nothing, which took about 2%. It now borrows one.

| Measure | Before | After |
|---|---|---|
| The store alone, ns a trade (`BenchmarkStandby`) | 671, 646 | 430, 441 |
| Eight standbys at the peak's bytes, µs a trade, with both changes | 250, 229, 279, 246, 240, 269 | 229, 210, 253, 224, 217, 245 |
| Their four dealers | 596, 550, 680, 590, 567, 667 | 611, 558, 701, 593, 569, 665 |
| Their gateways | 566, 520, 606, 551, 540, 603 | 581, 524, 621, 559, 548, 602 |
| Their worst p99, ms | 230, 200, 384, 366, 243, 683 | 209, 246, 494, 309, 276, 743 |
| Twenty standbys at under a third of those bytes | 84, 76, 69 | 79, 92, 70 |

The six pairs ran eb1716c4 and 32c2ad79 at once on five shared cores, with six gateways and 1,000 trades of 8,000 bytes a second. **Standbys took 9% less in each.** That has the peak's bytes and a twentieth of its trades, so the grid should gain a little less.
Dealers and gateways took about 1% more, and the p99 was higher in four pairs of six. We cannot tell either from noise. The last row alternated, with 4,000 trades of 180 bytes a second, and shows no gain.
Three pairs with 64 dealers and 64 standbys were lost to a host that took half of the machine's CPU, so that no run saved over 72% of its trades. The gain for spares was not measured, nor the borrowed buffer's by itself.

## Why the floor is out of reach

**Go's profiles miss about a quarter of a standby.** They account for 2.6 µs a trade, where the process used 3.7. `perf` on one machine shows the runtime's monitor thread at 11% and its scheduler at 18%, nearly all of it in waking and parking threads. Tracing inflates those, but the kernel's own counters also give the monitor 9%.
The floor of 1.2 µs counts no waking. At 4,500 trades a second a standby's threads woke 180 times a second. The lab's own polling for orders and counts causes 14 of its timers' ticks, which a real node lacks.

| Not built | By the profile | Why |
|---|---|---|
| Remember the last look-ups in Pebble | 3% | It is a second copy of the index to keep right. |
| Reuse the buffers of replies | 4% | Decoded values and the links' queues point into them. |
| Check only the last seal of a step | 5% | The hashes prove the blocks, but a standby would serve seals that it never checked. |
| Longer steps | Part of the waking | The last standby would lag further. |

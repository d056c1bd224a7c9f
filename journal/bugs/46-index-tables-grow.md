# 46. The index's tables grow without end

**Status: fixed in part.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of storage confirmed it there.

**How it showed.** A review measured 630 bytes of live heap for each table of the index. At the peak a checkpoint added one every 13 s, which is 1.5 GB of memory for each year of unbroken peak.

**Cause.** Tables of IDs follow one another in the order of birth, and Pebble merges only tables that overlap. Small ones were linked so that they do, and those of a busy ledger were not.

**Fix.** Every table is linked, and Pebble merges them up to 128 MiB. Merged tables have no filter, which would outgrow the cache. On a real file system, 160 checkpoints of 2^18 IDs left 9 tables, where there was one for each. By arithmetic that is about 90 MB for each year at the peak, beside 158 TB of history.

Linking alone made it worse, since Pebble cut its output at 4 MiB: 200 checkpoints left 298 tables. What growth remains needs either tables of unbounded size, whose merging would take more than a node's reserve of room, or dropping old history.

**Tests.** Without the fix, `TestABusyLedgerLeavesFewTablesOfIDs` printed `16 checkpoints leave 16 tables`. `TestAnIDIsRewrittenOnlyAFewTimes` takes the place of a test that forbade any rewriting, and so demanded the bug. `TestFullTablesOfIDsDoNotAddUp` is expected to fail, with `the tables have grown`.

**Cost.** An ID is written about six times, where it was written once. In one run each of `BenchmarkSave` with 20 million trades on a busy machine, the store's CPU rose from 1.2 to 2.5 µs for a trade, which is under 3% of a core at the peak. A look-up of an old ID rose from 25 to 35 µs, a read of an old batch from 106 to 164 µs, and a start from 0.4 to 0.6 s. A busy ledger's tables were [later merged only once](../standby-cpu.md).

**Attempts to break it.** An independent review put IDs with false births into every checkpoint, with tables and levels scaled down 512 times. Every ID was found. Over 2,000 checkpoints an ID was rewritten up to 11 times, where honest ones take 6, and there were up to twice as many tables. The largest merge was of 23 tables, which at full size is more than the reserve of 2 GiB. That was on a disk of no stated size. By its source, Pebble widens a merge only up to half of the free room, but no run tried a nearly full disk.

It judged `TestAnIDIsRewrittenOnlyAFewTimes` a fair heir, since no promise forbids rewriting. That test has only honest births, and no test fails if IDs are not kept apart from other keys.

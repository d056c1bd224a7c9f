# 9. One flipped bit in the index made a node deny saved trades, or panic at every start

**Status: fixed.**

**Found by.** An independent seeded search over whole nodes, at 1724c7b.

**How it showed.** A review's seeded search met the panic in a whole node, in one of 78 trials that damaged disks. The review shrank it to two tests of the store, of which the other showed a store at its full height that said, with no error, that saved trades were not saved.

**Cause.** Each start gives Pebble a new manifest. Its first record lists the tables, and only later ones say which sequence numbers those have used. Pebble takes a damaged second record for a torn write, keeps the tables, and counts from 10 again. Keys with higher numbers are then hidden, or a key gets one number twice and a compaction panics. The store saw no error, and so did not rebuild the index.

**Fix.** After it opens Pebble, and before it writes anything, `index.checkSequence` compares the next sequence number with those of the tables. If any table is ahead, the index is rebuilt from the log. An index that an earlier build has already run in this state may not be caught; deleting `history/index` rebuilds it.

**Tests.** `TestAFlippedBitInTheIndexManifestHidesNoSavedTrade` damages each of the first three records. Without the fix it printed `with 11 blocks, at height 11 and with no error, it denies 47 saved trades`. `TestAFlippedBitInTheIndexManifestStopsNoStart` printed `panic: pebble: invariant violation` at each of three starts.

**Cost.** One pass over the list of tables at each start. No format changes.

**Attempts to break it.** An independent review flipped a bit at 457 places throughout the manifest, in stores of three lengths that had been restarted up to twice, and started each store twice. None denied a saved trade or failed to start. `TestAFlippedBitInTheIndexManifestHidesNoSavedTrade` failed with the fix taken out.

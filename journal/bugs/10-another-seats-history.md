# 10. A node took another seat's history for its own

**Status: fixed.**

**Found by.** An independent review of storage, at 1724c7b.

**How it showed.** A review started one dealer of four, in each of three rounds, on the `history` of a node of another seat, as after a mix-up of volumes. Each said `voting true, missing 0, damaged 0`, and in the end `the saved trade cannot be read`. It takes an operator's mistake, but the harm never healed.

**Cause.** The file `owner` lies outside `history`, and nothing compared the stored columns with the node's seat. The node lacked no batch, and so vouched at every draw for columns that it did not have.

**Fix.** `Store.ClaimSeat` reads up to 16 columns, and refuses a history in which more are of other seats than of the node's own. The node stops with `bad_config` and says what to do. A first attempt checked only at the start, which misses a successor that is given a copy from before its own decree. So the check now runs whenever the node's seat becomes known, before that state is used.

After that, every read of a column from the disk checks its seat, and so does the scrub. A stray column of another seat becomes a suspect, and the node fetches its own. A pool mate's history is still accepted, since it has the same columns.

**Tests.** `TestANodeRefusesTheHistoryOfAnotherSeat` runs whole nodes. Without the fix it printed `n3 of seat 3 holds the column of seat 0, and says: caught up true, missing 0`, and the like for a successor. `TestTheCheckerFindsColumnsOfAnotherSeat` printed `of 5 columns of another seat, the scrub found 0`, with only the check of reads taken out. `TestAStoreOfAnotherSeatIsRefusedAndLeftAsItIs` checks that a refusal marks nothing.

**Cost.** Up to 16 reads at a start, and one more decoding of each column that is read from the disk.

**Attempts to break it.** An independent review found a way round the check at the start. The sample was always the 16 lowest batch IDs, and what a node keeps of a forged batch shows no seat, so a forger that gave its batches low IDs could blind the check for good. `TestForgedBatchesDoNotHideWhoseHistoryItIs` printed `seat 6 claims the columns of seat 5: <nil>`. The sample now begins at the hash of the tip. A second reader found no hole in that mend, by reading. The sample is still blind if the 16 batches that follow the tip's hash are all forged, and each read of a column then still checks its seat. The test's history is seeded, and it passed 20 times of 20 under the race detector. By reading, no honest node is refused for a change of seat, since the ledger never lists an ID twice.

# 130. A node that lost the end of its log never fetched those columns again

**Status: fixed.**

**Found by.** An independent tester of the core, on real processes at 555d518.

**How it showed.** A stopped node's last log file was cut short, or its data folder was rolled back while its index lay on another volume. The node fetched the lost blocks, and said `ready` with no column missing, but had none of the lost columns. With four dealers, one such node in each of three rounds lost saved trades for good: settlement stopped at trade 2,392 of 4,575 in one run, and at 115 of 4,561 in another.

**Cause.** Pebble also flushes between checkpoints, so the index named records past its checkpoint. A start entered the records that it found there, and never asked about those that it did not find. A lost block or manifest showed itself, since the start reads them. Nothing reads a column until a trade is wanted, or the scrub comes, up to a week later.

The test for the fix found a second way in. A start compared the checkpoint with the log's end, but the end may be in a later file than the one that was cut short, such as the one to which that very start has copied the last records.

**Fix.** The index lists each record by its place, with a number that each start draws. The start's scan writes its own number for all that it finds, and every record that is left with another becomes a suspect, which the node fetches. A start also rebuilds the index if the checkpoint's own file is gone or ends before the checkpoint.

A first version dropped that list at each checkpoint, and was broken (see below). The list is now kept, and the store follows up every sign of loss. A start marks the records of each file that is gone, and reads the last record of the eight files up to the checkpoint. Any failed checksum has the whole file read, and its neighbours if the damage comes up to them. That work is noted in the index, so a restart goes on with it.

Damage that gives no sign, in the middle of a file that nobody reads, is still found only by the scrub. Until then that node is one of the faulty, and too many of them lose a batch, as in [bug 96](96-every-copy-lost.md).

**Tests.** `TestALogThatLostItsEndClaimsNoRecordThatIsGone` cuts and removes files at three sizes of segment and interval. Without either half of the fix it printed `the store claims the column of step`. `TestASignOfDamageLeadsToAllThatIsLostBesideIt` removes each file, zeroes the log from each file on, and has a reader meet zeros. On the first version it printed `the store claims a column that it has lost` for all three. `TestTheCheckerFindsAFileThatIsGone` required that a start miss the file. It now removes the file after the start, and counts the durable suspects in the index itself. The first tester's two cases were played again on real processes, and settlement gave every trade.

**Cost.** One more entry of about 50 bytes in the index for each record, of which a batch has two. Eight more reads at a start, and a read of up to 256 MiB after each new damage. None of this was timed.

**Attempts to break it.** An independent tester, on real processes at 401bb93 with four dealers, made one node at a time lose something, 118 times under load. Log files were cut or removed from the end. The log, the index, the pending batches or all but the index were rolled back, and the node was often killed again as it recovered. Some turns were a restart alone. Each time its disk ended with every block, manifest and column that it had held, and the record of 19,191 trades was sound.

The tester found two ways round the fix. In both the loss begins before the checkpoint, whose own file keeps its size:

- The second half of the last file was zeros. The node logged the damage and mended the blocks, but said `ready` with 56 of its 157 columns gone. With one such node in each of three rounds, settlement gave 350 of 595 trades in one run, and 409 of 609 in another.
- The file before the checkpoint's was removed. Settlement then gave no trade, in both runs.

With the index deleted too, or the file cut in place of the zeros, nothing was lost.

The tester also found that an index on a mount point of its own could not be discarded. After a rollback, a cut or damage to the index, every start failed with `device or resource busy`. That is [bug 135](135-an-index-on-its-own-volume.md). Both ways round the fix were played again on its second version, and every trade was settled.

A third version mends the three ways round the second that another tester found. Damage that a start finds, and a read that the disk refuses, now also have the whole file read. A start reads a file's last record that has not been put again. And the records of a file that is gone stay listed until they are replaced. `TestAStartFollowsUpEachSignOfALoss` failed in all three cases before, and the tester's three scripts now settle every trade.

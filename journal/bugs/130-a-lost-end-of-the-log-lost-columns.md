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

An independent tester then broke the second version, on real processes at a62f84e with four dealers. In each case below one node in each round lost something, and then said that it was ready and stocked, with nothing missing or damaged:

- The last file had zeros before the checkpoint, and one flipped byte after it. The start logged the flipped byte, but damage that its scan finds does not have the whole file read. Settlement gave 45 of 256 trades in one run, and 59 of 257 in another. With the index deleted too, it gave all.
- A recent file that had ended with a kill was cut in half. Its last record had been copied by the next start, and `checkLast` then reads nothing. Settlement gave 161 of 351 trades, and 169 of 372. In a third run only two nodes missed their loss, and it gave all. It also gave all if the file had ended with a clean stop.
- A file was away for one start, was put back, and was lost later. That start had dropped the file's entries from the list by place. Settlement gave no trade, in both runs. Without the first absence it gave all.
- An old file was removed, and the node noticed. But it did not fetch the manifests of batches that held only repeated trades, and kept them as suspects. By the code, it waives such a batch when the first search fails, as that does while the block is a suspect too. After four rounds no node had those manifests. In both runs settlement gave no trade, `audit` stopped, and a node on an empty folder could not catch up. With the index deleted too, nothing was lost.

The tester found no endless rereading and no start that failed. In five turns under load, a node that had lost up to 4,909 records was ready within 89 s on a crowded machine. While it mended its blocks it wrongly logged that the others could not supply its batches.

`TestTheCheckerFindsAFileThatIsGone` is as strict as before. It fails if the checker marks no suspect, if its `Sync` does nothing, or if a start does not count the suspects in the index.

A third version mends the first three of those four ways. Damage that a start finds, and a read that the disk refuses, now also have the whole file read. A start reads a file's last record that has not been put again. And the records of a file that is gone stay listed until they are replaced. `TestAStartFollowsUpEachSignOfALoss` failed in all three cases before, and the tester's three scripts now settle every trade.

An independent tester played those three cases once more on the third version, and every trade was settled. The fourth way is [bug 136](136-a-waived-manifest.md).

An independent tester broke the third version, on real processes at b7d2950 with four dealers: **a restart made a node forget damage that a reader had found**. The middle half of an old file was zeros, which no start notices. A reader met them, and the node logged about 200 suspects. It was then stopped cleanly before it had mended them. After the start it said that it was ready and stocked, and lacked half of its manifests and columns. The marks reach the disk only when the index is flushed, which neither a retry nor a stop does. The tests flush it themselves.

Of three nodes that were stopped right after the warning, two forgot. All six forgot that were cut off from the others for the 5 s before the stop. With one such node in each of three rounds, settlement gave 38 of 221 trades in one run, and in the other the third handover did not end within 90 s. Without the restart, six nodes of six mended everything.

These attempts failed. Three nodes each lost the end of one file twice. Four each lost a file, started cut off, and were killed twice. With eight nodes under load, one at a time lost files, the end of its log or its index, 16 times, and was ready and whole within 49 s. The record of 1,516 trades was sound, and no idle node went on reading. By reading only, `checkLast` learns nothing from a record that is a suspect already, so a waived column at the end of a file could hide a second cut. Reads that the disk refuses were not tried.

The index is now flushed before such work begins, and at a stop. The test's reader no longer flushes it, and the test failed without that. A kill within a second of the reader's find still forgets it, until the next reader or the scrub. The tester's script then settled every trade.

An independent tester tried that change in the store's tests, not on real processes, and did not break it. After a reader had met damage, the disk was filled at each of 16 points of `Close`, and at 16 of `Retry` and the `Close` after it. No call hung, each failure was reported, and the store opened again. If the disk fills before the flush ends, the marks are forgotten, as after a kill. The changed test fails if either flush is taken out, and passed 11 times in 11. By reading only, the wait for the flush ends at any fault, but a disk that hangs without an error holds up both calls. Also by reading only, a record that stays unreadable costs one flush for each retry.

**The remaining leads.** Each lead that the testers had left was then given a test. Four showed, and printed `the store claims a column that it has lost`.

| Lead | Test | Fix |
|---|---|---|
| A kill or a full disk just after a reader's find | `TestDamageThatAReaderMetOutlastsAnyStop` | The reader first creates an empty file that names the segment. A start takes that up. |
| A cut file more than eight files back | `TestAnOldFileThatWasCutShortIsNoticedWithNoReader` | The retries after a start read the last record of all older files, 1,024 each time. |
| A suspect at the end of a file | `TestASuspectAtTheEndOfAFileHidesNoLaterCut` | The last record that is no suspect is read. |
| Reads that fail with `EIO` at the end of one file and the start of the next | `TestAStretchThatTheDiskRefusesIsFollowedIntoTheNextFile` | They are followed like other damage, unless the disk refuses the whole file. |

`TestADiskThatRefusesEveryReadMakesSuspectsOfOneFileOnly` pins that limit. The last lead did not show: `TestARecordThatStaysUnreadableCostsOneReadForEachRetry` passed before these changes too, with no flush in five retries.

The first two were also played on real processes with four dealers, with one such node in each of three rounds, and lost saved trades for good. With a kill within 0.3 s of a reader's start, settlement gave 61 of 267 trades. With the second of 12 files cut in half, it gave 128 of 240. After the fix every node had all its records again, and settlement gave every trade, in two runs of each. In the first version of the fix two readers could create the file at once, which stopped a node in one of those runs. `TestReadersThatMeetDamageAtOnceLeaveOneNote` failed on that version. The full disk and `EIO` were tried only in memory.

These changes cost one read for each file after a start, and one sync of a folder for the first reader that meets damage in a file. Neither was timed. A history of 1 TiB has its ends read within about ten seconds, by arithmetic, and one of 93 TB in six hours. The node does not wait for that to call itself ready. A disk that refuses even an empty file stops the node, and the damage is then as if no reader had met it.

An independent tester of operations had meanwhile lost saved trades at 9bdd797 in three such ways, on real processes with four dealers and one damaged node in each of three rounds. Its scripts were played again at 912b8e7, once each.

| Case | Trades settled at 9bdd797 | At 912b8e7 |
|---|---|---|
| An old file of length 0, or cut in half | None, and 106 of 225 | All |
| A kill 0.15 s after a reader began | 47 of 196 | All |
| About 20 neighbouring files on sectors that cannot be read | 0 of 393, and 7 of 410 | 157 of 413 |

So **a run of files that the disk refused was still not followed**: the nodes said `ready` with up to 164 of 261 columns lost. The exception for a file that is refused as a whole, which was meant for a disk that is away, covered them. The reads of old files' ends ignored refusals altogether.

The store now tells the two apart by reading its newest record from the device. If that succeeds, refusals are followed like other damage. If not, the work stays due for the next retry. `TestARunOfFilesThatTheDiskRefusesIsFollowedToItsEnds` failed in its three cases before. With the tester's script, every column was fetched again and every trade was settled, in one run. It costs one read of 256 KiB or more for each refused file.

An independent tester played that script once more at 380509e, and every column was fetched again and every trade settled. Under load it also gave one node at a time a disk that refused every read for some seconds, or bad sectors in random files, 21 times in all. Each node became ready again with all its records, and every receipt stood. It did not try a bad sector beside the newest record together with a run of older files.

An independent tester tried the fixes for the remaining leads on real processes at f77fbaa, with four dealers, and did not break them. Three nodes each had a file cut in half more than eight files back, three had one removed, and three had bad sectors across two files. Each fetched all that it had lost, and every trade was settled. A reader twice met damage on a full ext4 disk, which then lost its power: the note survived, and the node mended everything. In 45 kills from 20 to 600 ms after a reader's start, all 19 nodes that had made the note or logged the damage mended it. The other 26 were killed within 100 ms, presumably before the reader came to the damage. One node on a busier machine did not mend after a kill at 150 ms, probably for the same reason. In 79 turns of stops, kills, losses of power, moves and older indexes under load, with up to 156 files, no node reported damage or mended a record.

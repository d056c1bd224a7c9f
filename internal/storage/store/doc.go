// Package store keeps a node's copy of the ledger, and a dealer's key shares.
//
// Manifests, columns, blocks and snapshots go into one append-only log, in the
// order in which they arrive. The log is the truth. An index says where each
// record is and which trades are saved; it has no write-ahead log of its own,
// and after a crash is brought up to date from the log's tail. Batches that no
// block has ordered yet wait in a second log, from which they can be dropped (pending.go).
//
// The store checks that bytes are the ones it was given, not that they are
// right: callers verify seals and columns first. docs/spec/storage.md has the
// formats and the argument for recovery.
//
// # Properties
//
//   - S1. What was put before a successful Sync survives any crash. Test: TestPowerIsLostAtEveryStep.
//   - S2. A read returns the bytes that were put, or an error. Test: TestAFlippedBit….
//   - S3. Damage costs the records that it touches, and is counted. Putting them again makes the store whole. Test:
//     TestAFlippedBitInTheLogCostsOneRecord.
//   - S4. A trade is reported saved exactly if a block up to the tip gave it a position. Test:
//     TestTheStoreAgreesWithPlainMaps, TestIDsAreExactWhateverTheirBirths.
//   - S5. After a failed write or sync, nothing more is reported durable. Test: TestEachWriteFailsBothWays.
//   - S6. The IDs in memory and the records read at a start are bounded, whatever the history. Test:
//     TestStartingAndMemoryDoNotGrowWithHistory.
//   - S7. A key share is durable when Put returns, is never dropped by a later Put, and cannot be read without its
//     epoch's key. Test: TestKeyShares…, TestARedeliveryDuringAReadErrorHidesNoKeyShare.
//   - S8. A read that the disk fails costs nothing once reads work again, even if it failed at a start. Test:
//     TestAPassingReadErrorCostsNothing, TestReadErrorsAtAStartCostNothing.
//   - S9. What a failed fsync left in memory is written again before it is trusted. Test:
//     TestRotAFailedSyncIsForgottenByARestart.
//   - S10. Damage to a block hides neither the later blocks nor how far the log went. Test:
//     TestAHoleHidesNeitherTheLaterBlocksNorHowFarTheLogGoes, TestARestartDoesNotForgetThatTheLogsEndIsUnreadable,
//     TestEveryStartKnowsHowFarTheLogWent.
//   - S11. A damaged index gives the right position of a trade, or an error. Test:
//     TestADamagedIndexNeverDeniesASavedTrade, TestAFlippedBitInTheIndexManifestHidesNoSavedTrade.
//   - S12. A node refuses the history of another seat, and replaces stray columns of one as it reads them. Test:
//     TestANodeRefusesTheHistoryOfAnotherSeat, TestTheCheckerFindsColumnsOfAnotherSeat.
//   - S13. A pending batch stays until it is ordered, or its epoch ends and it never can be. One gateway's take
//     bounded room. What stays of them afterwards is at most a sixteenth of what it has had ordered. Test:
//     TestNoLossOfPowerTakesABatchThatIsOrMayBeOrdered, TestOneGatewayTakesBoundedRoomWithinAnEpoch,
//     TestABatchThatCanNeverBeOrderedLeavesTheDisk.
//   - S14. A start claims no record that was lost with the log's end, or with a whole file. One damaged record
//     leads to all that is damaged in its file, however the node stops. A file that was cut short is noticed with
//     no reader. Test: TestALogThatLostItsEndClaimsNoRecordThatIsGone,
//     TestASignOfDamageLeadsToAllThatIsLostBesideIt, TestAStartFollowsUpEachSignOfALoss,
//     TestDamageThatAReaderMetOutlastsAnyStop, TestAnOldFileThatWasCutShortIsNoticedWithNoReader,
//     TestAFinishedFileThatIsCutInUseIsNoticedWithNoReader.
//   - S15. An index whose checkpoint is from before a rollback of the log is rebuilt. Test:
//     TestAnIndexFromBeforeARollbackIsNotTrusted.
//   - S16. Nothing is reported durable in an open file that has been removed, moved, replaced or cut short. Test:
//     TestNothingIsReportedDurableInAFileThatLostItsName, TestAnIndexWhoseManifestLostItsNameReportsNoFlush,
//     TestNoChangeGoesToAWatermarkThatLostItsName.
//
// # Small files
//
// If that meets an I/O error it is done again in whole sectors of 4 KiB, which the kernel need not read first. If
// it is damaged, gone or another log's, it is written again with the marker under which a segment's first or second
// record starts. No other place is trusted for that.
//
// # Segments
//
// A segment is closed at 256 MiB (the setting segment_kib, which scales the checkpoint interval and the cache too),
// and is synced before the next is created. Each run of a process starts a new one, so no byte is written twice.
//
// After a failed fsync, Linux keeps the pages readable and never writes them. So a start copies the records after
// the last witness to a new segment, which gets its name only once it is synced.
//
// A reader that cannot verify a record searches for the next marker. The marker is private to the node, so a
// trade's author cannot plant a record inside a column. An intact record of another version is an error, not
// damage.
//
// On Linux, a standby that has no fetched block waiting advises the kernel to drop all but the last 16 MiB of its
// synced log from the page cache. A dealer, or a winner of the next draw, does not.
//
// # Pending batches
//
// A gateway need not have its batches ordered, and the history is never rewritten. So a manifest or column that no
// block has ordered goes to a second log, under the same marker, with segments a quarter of the size. Its records
// are of kinds m and c, and their payload is the batch's epoch, its gateway's key, and then the history's payload.
// This log has no index: a start reads all of it. Its records are served like any others.
//
//   - A block that orders a batch copies its records to the history, and shares their sync. A start does that again
//     if a crash has kept only the block.
//   - A batch can be ordered only in its own epoch. Once the tip has closed that, its records are forgotten.
//   - Once a second, each finished segment of which at most half is needed has that part appended again. Both logs
//     are then synced, and the segment is removed. The last segment is finished when an epoch of its records ends.
//   - A gateway that has 1 GiB pending, with each record counted as at least 8 KiB, has its deliveries refused as
//     overloaded. Nothing is dropped to make room. Outages and cheaters can bring an honest gateway there, so the
//     dealer also asks for a renewal, which ends the epoch. Under the quota of 64 MiB a minute, that comes no
//     sooner than 15 minutes into an epoch.
//   - A damaged record is forgotten, and fetched if its batch is ordered. One that the disk fails to read is tried
//     again like a suspect, and its segment stays. If its block has come, the first read that succeeds copies it to
//     the history.
//
// So this log holds at most twice what is pending, and its last segment.
//
// Most batches skip this log, and so are written once. A gateway earns a byte of credit for every 16 that blocks
// order, up to 32 MiB. A batch of 8 KiB or more that its credit covers goes straight to the history, and the block
// that lists it gives the credit back. If no block does, it stays there for good. Such batches come to at most a
// sixteenth of what their gateway has had ordered, and damage to them is not mended. A restart ends all credit.
//
// # The index
//
//   - m, c, b or s, then the record's key: its place.
//   - t, trade ID: position, as a varint.
//   - p, a block's last position: height.
//   - o, batch ID: height of the first block that lists it, and the trades that its first entry counted, so that a
//     voter need not look those up again.
//   - g, that height, batch ID: none: the batch lacks its columns or its manifest.
//   - r, batch ID, height: none: that block lists the batch again.
//   - n, height: none: the block has notes.
//   - a, height, entry: the entry's batch, first position and counted trades, so that a read need not load the
//     block.
//   - e, epoch: height of its closing block.
//   - l, a place, a record's key: eight bytes that each start draws: the last run that wrote or found the record
//     there.
//   - h, a segment: none: one of its records is damaged, and the others are yet to be read.
//   - d, a record's key: none: the record is a suspect.
//   - f, a place: where a stretch ends that the disk would not read at a start.
//   - k: the checkpoint: version 2, a place, the writer of its segment or 0 if that is unknown, an optional block.
//
// Pebble runs without a write-ahead log, so a crash takes the index back to an earlier moment. The log is synced
// before Pebble creates any file, so the index never names a record that a crash took. Once the store has failed,
// Pebble begins no compaction, and a flush waits until the store is closed.
//
// IDs wait in memory, in one list for each birth, which is hashed only when an ID is looked up in it. A checkpoint
// begins after 128 MiB of log, or 2^18 trades' worth of blocks, or eight epochs; after up to twice that if the last
// one is still running and blocks average over 6,500 trades. It writes out, as one sorted table, the births that
// were already in memory when the previous checkpoint began. It then records where the log ended when it began, and
// the block that was the tip when the previous one began. Every record before that place is in the index, and so is
// everything that follows from the blocks up to that one.
//
// A small table of IDs repeats the last entry of the one before, so that the two overlap and Pebble merges them, up
// to 128 MiB. Tables of 2 MiB or more are left apart until there are 20, which are then merged once, unless false
// births make them span over 384 MiB; later ones are then linked like small ones. Merged tables have no filter, and
// hold either IDs or other keys. Their number grows with the trades, by one for each 5 million or so, and Pebble
// keeps a record of each in memory and reads them all at a start. Beside a large table, undated IDs go in one of their own.
//
// An ID that no list can rule out is looked for in the index. [Store.LookAhead] does that before its block needs the answer.
//
// # Key shares
//
// A batch that is delivered again is stored again only if that adds shares, and then with all that it had and could
// read. A read merges the batch's readable records, so a delivery during a read error hides no share. Opening reads
// the epoch's whole log, and keeps 8 bytes a record in memory.
//
// Records that the disk will not read at that moment are absent until the next start, and their readers use the
// vault.
//
// Removing an epoch's directory frees the space. What destroys the shares is the loss of the key.
//
// # Limits
//
//   - Damage to an old record is found only when a reader, a start or the scrub comes to it, or to other damage in
//     its file. Until then the node counts among the faulty for that batch.
//   - Two things do grow with history: a start lists one file name for each 256 MiB, and Pebble holds a descriptor
//     for each table, which is about one for each 128 MiB of the index.
//   - Overwriting a file does not erase it from a copy-on-write file system, a flash drive or a backup.
//
// # Witnesses
//
// Bytes that fail their check count as damaged below a witnessed offset, and otherwise as torn. Both are skipped
// alike. A witness is not itself synced at once, so damage to the very last records before a loss of power may be
// counted as torn.
package store

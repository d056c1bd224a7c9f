// Package recovery rebuilds what a node needs from a history that may be damaged:
// the ledger's state, and the blocks that its disk can no longer read. It never
// removes anything, and it stops at a hole instead of guessing what was there.
//
// # Starting
//
//  1. Open the index. If it is damaged, or the file with its checkpoint's place is gone, ends before that place or
//     has a last witness of another writer, discard it. In those three cases, first sync a witness with its highest
//     block. It also counts as damaged if a table has a sequence number that Pebble is about to give out, as after
//     damage to the second record of Pebble's manifest.
//  2. Enter every intact record after the checkpoint's place, and list the stretches that the disk will not read.
//     If the log ends in one, sync a witness that says so. If only a witness knows of the highest block, sync that
//     again too, since the next checkpoint may lie past it. A record that the index has after that place, and that
//     was not found there, becomes a suspect. So does each record of an earlier file that is gone. The last record
//     before that place that is no suspect is read too, in each of the last eight files. The older files follow
//     once the node runs, 1,024 with each retry of the suspects. Each retry, at least once a minute, also reads the
//     last record of any file whose length has changed.
//  3. From the checkpoint's block on, apply each next block while it and its manifests can be read. The last one is
//     the tip.
//
// Every step may be repeated, so the index may be ahead of the checkpoint. It may even be ahead of the tip, and so
// each answer about blocks and trades is cut off at the tip.
//
// If a recent block or one of its manifests is damaged, step 3 ends before it, as the IDs that it saved are
// unknown. The later records stay, and step 3 goes on once the hole is filled.
//
// The node then rebuilds the ledger's state from the last snapshot and the blocks with notes after it
// (internal/node/recovery). If one of those is damaged, it starts from the state before that block.
//
// As soon as that state, or a later one, tells the node its seat, it reads up to 16 of its columns, from a place
// that the hash of its tip chooses. If more of them are of other seats than of its own, it stops with bad_config.
// From then on, a column of another seat counts as damaged whenever a reader or the scrub takes it from the disk,
// and the node fetches its own.
//
// # A node that is behind its own log
//
// A node's floor is the highest block that it knows itself to have held: the highest in its index or in a witness,
// or the one before the last that it signed for. While its tip is below the floor, the node:
//
//   - does not vote, does not answer about trades, and is not ready;
//   - says behind in its status, so that no other node takes its height for the ledger's end;
//   - takes the missing block from beside its watermark if it is the one there and its seal holds, or else asks
//     every other node in turn for it, and then resumes from its own log;
//   - serves the blocks that it holds beyond the hole, so that nodes with different holes mend one another.
//
// If the disk will not read the log's end, the floor may be higher than the node knows. The node then says behind
// too, and does not count itself among the dealers that are no further along. So a single bad sector costs nothing
// for good, while such errors on more than f dealers stop the ledger until they pass. A restart does not end the
// doubt. Reading the stretch does, and so does catching up. If the errors last, stop the node and copy the file
// with a tool that skips bad sectors, such as ddrescue: the node then takes the stretch for damage, and goes by its
// other records.
//
// A search for a block asks the dealers in random order and then the standbys, one more every 250 ms, and has no
// deadline. So a liar that stalls costs at most that long.
//
// A sealed block or a manifest of which no node has a good copy stops every node that needs it to start, to rebuild
// its index or to catch up. sealed mend rebuilds it if the damaged copies hold all of it between them. No command
// goes on without it, not even a write-off. Without the manifest a node does not know the IDs of the trades, and
// would deny that they are saved.
//
// # Suspects
//
// A record whose read fails, by its checksum or with an I/O error, is a suspect. It keeps its entry in the index,
// but counts as absent, so that the node fetches another copy. Putting it again clears it, and so does a read that
// succeeds. The node retries all suspects and unread stretches, after a second at first and then ever less often,
// down to once a minute.
//
// Damage comes in stretches. So after a failed read, or damage that a start finds, the node reads every record of
// that file, and of the next or the one before if the damage comes up to it. If the disk refuses every read of a
// file, or an old file's last record, the node reads its newest record from the device. If that is refused too, the
// whole disk may be away, and the work waits for a later retry. A restart goes on with that work. Before a reader
// is told of the damage, the store durably creates an empty file, unchecked-7 for segment 7, which a full disk
// normally still takes. It flushes the index before the work begins and at a stop, and then removes that file.
//
//   - A manifest or column is a suspect: If the batch is ordered, Missing lists it. The mark and the gap are one
//     change of the index.
//   - A manifest fails its read as its block is added: The node adds the blocks before that one, fetches the
//     manifest, and goes on.
//   - An old block is a suspect: The node fetches it and its unreadable neighbours from the top down. Each must
//     have the hash that its successor names, and a valid seal.
//   - A snapshot is a suspect: The node computes it again from the one before. One that a later snapshot has
//     replaced is forgotten.
//
// # Gaps that cannot be filled
//
// A gap whose search fails is tried again after an eighth of the time for which it has been failing. The pause is
// at most ten minutes, and at most a second while a vote waits. After ten seconds of failures the node reports it
// as stuck. A lost manifest's failures do not count while the node mends blocks, without which it cannot ask,
// unless it has come to a block that no node sends. If a search fails and every position of the batch is written
// off, the gap is waived: its g key is deleted, and nothing else. Each pass of the scrub opens it again for one
// more search. A batch that gave out no position is waived without a decree. Every manifest is needed to read its
// block, so a gap whose manifest is a suspect opens again with each retry of the suspects, at least once a minute.
// The node counts that manifest as damage, and is not ready. It does not warn of a suspect column whose gap is
// waived.
//
// # A disk that is nearly full
//
// A node measures the room on its data folder's disk at a start and every second. Its reserve is 2 GiB, or an
// eighth of the disk if that is less.
//
//   - Below the reserve it refuses every delivery and public part with no_room. Batches that it has acknowledged
//     are still ordered.
//   - Below half of the reserve it also stops its engine. Handovers and liars' empty blocks take room too, and they
//     end once more than f dealers do not vote.
//   - It leaves each state with a quarter more room than it entered it with. The engine then resumes from the
//     signing record, as after a restart.
//
// In every state the node adds each sealed block, fetches its columns and answers readers. So it never answers from
// a ledger that it has ceased to follow: if it cannot store a block, it stops. Nothing of this is kept on the disk.
// The tests are TestDisksThatTradesFillStopOnlySaving, TestHandoversDoNotUseUpTheLastOfTheRoom and
// TestADealerThatIsShortOfRoomFollowsTheOrderOrStops.
//
// A gateway repeats a delivery that met no_room once a second. If the dealers that say so, with those out of reach,
// leave no quorum, it recalls the batch from all dealers and fails its trades as unavailable, naming the cause.
//
// # A full disk
//
// A node starts read-only if no more than an eighth of its reserve is free, or if its start fails for want of room,
// beside its data or its key. It then runs on internal/storage/overlay, which reads the disk and keeps every change
// in memory.
//
//   - Promises. A read-only node: Acknowledges no batch, does not vote, and makes and posts no key. It does not
//     scrub, and its key file stays as it is. Test: TestFullDisksServeTheBlocksThatOnlySomeOfThemHold.
//   - Reads. A read-only node: Catches up and answers like any other. Once it has written 64 MiB to memory it
//     checks later blocks and drops them, says behind, and serves the trades that it has. Test:
//     TestTradesAreReadWhileEveryDiskIsFull.
//   - Grants. A read-only node: Raises the count of decrees in its real watermark, in place, before it takes or
//     drops a block with a revocation. No node serves a grant while its ledger has fewer decrees than that. If that
//     write fails at the start, as it can on a file system that copies on write, it serves only a trade's parties.
//     Test: TestADealerOnAFullDiskNeverForgetsARevocation.
//   - Secrets. A read-only node: Erases an epoch's from the real disk once it sees a block of a later epoch, or
//     finds the closing block durable there. Test: TestADealerOnAFullDiskErasesItsSecretsAndReturns.
//   - Its end. A read-only node: Looks every second whether a quarter of the reserve is free, and both folders take
//     a file of 256 KiB. It then drops the overlay, and starts from the disk in the same process. Test: The same.
//
// A start that must write over 1 GiB, as to rebuild a large index, still fails.
//
// # Other failures
//
//   - The index is damaged: The store stops, and the next start rebuilds the index from the whole log.
//   - The index meets an I/O error: The store stops, and notes the time in index.unreadable. An error between ten
//     minutes and a day after that first one counts as damage, and a later one as another first.
//   - format is unusable, and so are the first two records of every segment: The start fails, names the file, and
//     changes nothing.
//   - A log's open segment, or its folder, is removed, moved or replaced, or the segment is cut short: The node
//     stops, and names the file. It compares the name with the open file after each sync, and for the history and
//     the pending batches also once a second. It checks the length before each write too. The next start treats the
//     loss like one of a stopped node. A log of spares only raises its alarm.
//   - The same befalls the index's manifest or folder: The store stops at the index's next flush.
//   - A finished segment of the history is removed or cut short: The next retry of the suspects, within a minute,
//     marks its records.
//   - A write or sync fails, as on a disk with no room at all: The store stops. The next start recovers as from a
//     crash.
package recovery

// Package signing keeps the record of what a dealer has signed under package ibft, in the engine's
// directory and in a mirror beside the node's key.
//
// Either copy may be torn, decayed, old or lost. [Open] merges them, imports what the CometBFT engine
// left, and has the dealer abstain if it cannot tell what was signed. docs/spec/ordering.md has the formats.
//
// # Writing and reading the record
//
// A lock takes three syncs. Its proof goes beside the key first, so that no copy names a block that nobody has.
// Then the record goes to the file, with the proof, and to the watermark at once. A lock on a block that revokes a
// grant is noted in the watermark before all that. The commit leaves when all are durable.
//
// A page has 4,096 bytes, and each of its eight sectors holds a whole copy. A record is written to the slot with
// the older one, synced, and written to that slot's witness. A start takes the later value of each field from the
// file and the watermark, and writes both anew before it signs. So neither an older copy of one nor a crash between
// the two writes makes it sign twice. If either is lost, nothing shows that the other is not old, and the record
// counts as lost. The abstention that follows ends if the lost copy is put back, and shows just what the
// other does. If the ledger is behind the record, the dealer signs nothing until it has caught up.
//
//   - Flipped bits, or any one page gone. What happened: Decay. Outcome: Another copy has the record.
//   - Read errors, but an intact copy in each slot. What happened: Bad sectors. Outcome: That copy has the record.
//   - Read errors, and a slot with no intact copy. What happened: Unknown, and it may pass. Outcome: The node
//     stops, and changes nothing.
//   - A slot is damaged, and its witness is older than the other slot. What happened: The write was torn, so no
//     vote left. Outcome: The dealer votes on.
//   - A slot is damaged, and its witness is newer. What happened: The slot decayed. Outcome: The witness has the
//     record.
//   - A slot and its witness, or both slots, are damaged; or the file is missing, another's, or of another version.
//     What happened: Unknown. Outcome: The record is lost.
//
// A node creates the record when it first finds itself seated, and then notes that in the file that holds its
// voting key, or for a founder among its secrets. So a missing record is never taken for a new one.
//
// # The upgrade from CometBFT
//
// Builds up to 8315baf ordered with CometBFT. Its rounds count as earlier rounds of the same height, and its
// prevotes and precommits as prepares and commits. The runbook has the operators' steps.
//
//  1. A node's first start fences the old build. It adds a byte to the folder's owner file before it changes
//     anything else, and then gives the watermark another owner. The old build takes each for another node's, and
//     exits with bad_config.
//  2. Before it votes, a dealer imports the later of engine/signed-EPOCH and the watermark's copy: the height, the
//     lock, and the round after the last in which it signed. The old spare copy is the lock's proof. A lost record
//     stays lost.
//  3. It writes the new record to both places, removes the old files, and only then signs. An old folder that is
//     restored later is imported again, and merged.
//
// A seal that the old engine made and nobody heard of has f + 1 honest signers, who signed before their fences. Any
// quorum of reports includes one of them. Dealers that still run the old build count as down.
package signing

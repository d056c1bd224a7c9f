// Package watermark keeps the record of how far a node has come: the last block that it held,
// the decrees that it has seen, and what it last signed.
//
// The record lies beside the node's key file, outside its data folder. So a data folder that
// comes back old or empty is found out, however recent the copy. Nothing in the record is secret.
// docs/spec/storage.md has the format.
//
// # Blocks beside the mark, and starting below it
//
// The watermark binds a dealer to its lock, and to the height after its last block. Liars can see to it that no
// other honest dealer has the votes behind either. So a dealer keeps those too, in three files of up to 2.1 MB:
//
//   - KEY.locked-0.mark, KEY.locked-1.mark. Holds: The lock's proof, which is its block and a quorum of prepares.
//     The two take turns. Synced: Before the record holds the lock.
//   - KEY.tip.mark. Holds: The last block that it has held, with its seal. Synced: Before height rises.
//
// Each is u32(CRC-32C of the next two fields, begun from 1) ‖ u32(length) ‖ content, and may end in what is left of
// a longer one. One that is missing or damaged is ignored, and later blocks write over it. If that write meets an
// I/O error, the block goes to a new file, which is synced and renamed over the old one.
//
// A node whose data folder is below its watermark does this:
//
//   - It answers no reader until it has block height, and so every decree that it has ever seen.
//   - It does not vote, and its height counts for no other node, until it has reached its last epoch and the block
//     before height and signed. It must then catch up like any other. The last block is excepted because, if every
//     copy of it is lost, its voters decide it again.
//   - It resumes from the watermark's signing record, lock included, so it signs nothing twice even if the folder
//     is a copy from the same height.
//   - If it comes to lack only the block in KEY.tip.mark before it may vote, it checks that block's seal and adds
//     it.
//
// The watermark is lost if neither slot has an intact copy, or if the file is missing although the other files show
// a block, a seat or a signature, or the key is missing too. The node then begins a new one that is unsure, which a restart does not change.
// It tells no height and does not count itself, so it needs a quorum of other dealers to catch up, or f + 1 to
// answer. If the next block may close the epoch, it stays unsure until it has that block, and asks the new committee if it did.
// In the epoch that then sits it abstains for two blocks. If the folder had no key either, the true watermark
// may only be away, and would miss every vote. So the new one stays unsure, and the node does not vote, until it has a key.
// So it is with one that is found with no key beside it, and knows nothing of the last seat that the node's secrets show.
// A start fails with [ErrMoved] if a volume comes or goes between its look for the key and its opening of the watermark.
//
// A running node writes the file again from memory
// if it is missing or was replaced by an older one. It looks after each change, before a signature leaves, and once a
// second. So a signing record or a lock's spare that loses its name is no worse than a rollback of the data folder.
// If the file that has taken the name knows more, as on a volume that was mounted late, the node changes neither
// it nor the files beside it, and stops with [ErrReturned].
package watermark

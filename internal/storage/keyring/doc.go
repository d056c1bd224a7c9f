// Package keyring keeps a node's secrets on its disk, in two files for each epoch.
//
// A vault share cannot be recomputed, so the keyring never erases one on suspicion.
// Each file has a twin with the same contents beside the node's key file, and a damaged
// one is written again from its twin or from memory. If both are damaged they stay as they are, for an
// operator to salvage, until their epoch retires.
//
// Replacing a file takes three syncs, and a slow disk takes seconds over each. Files
// of its own let an epoch be erased by writes in place, which wait for no other
// write and cannot harm the secrets that are still needed.
//
// Every file holds a [handover.Saved]. They need not be saved together: each says
// how far the ledger had come when it was written, and the furthest counts.
//
// # Files, erasure and damage
//
// internal/storage/keyring keeps each epoch's secrets in a small file of its own, secrets-7, and the dealer's last
// re-sharing, which is public, in secrets. Each has a twin with the same contents: secrets.copy, and for an epoch
// key.secrets-7.copy beside the key file key, which outlasts a wipe. A twin that version 1 left in the data folder
// is read, and then shredded. All have one layout, and the furthest progress among them counts. An epoch is erased
// by overwriting its files and any drafts with zeros, and only then syncing and removing them. The zeros go in
// through a memory mapping first, which does not wait for a read of the file. The overwriting does not wait for an
// earlier epoch's erasure. No crash loses a secret that is still needed.
//
//   - At a start, one twin is damaged, missing or unreadable: It is written again from the other.
//   - While the node runs, either or both are: They are read from the device every 5 s, and written again from
//     memory.
//   - At a start, both are damaged: The node goes on without them and asks for a renewal. They are kept until their
//     epoch retires, and are erased then. A damaged secrets is made afresh.
//   - At a start, a read error leaves no good copy: The start fails and changes nothing. But if the device fails
//     the read and the node's history shows that the epoch is over, the files are erased.
//   - The device will not overwrite a file that is to be erased, or has no room to: After a second try the node
//     logs could not erase, removes the file and goes on.
//   - Both are zeros: An erasure was cut short, and is finished.
package keyring

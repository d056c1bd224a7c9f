// Package ratchet makes an old copy of a node's key worthless.
//
// A node's ID is its first key. In each round the node replaces its key by a [Note]
// that the ledger orders, and erases the old one. A thief with an unused copy is then
// refused. A thief who uses a copy first locks the true node out, which the node sees on
// the ledger and reports, and the operator's offline key resets it. The idea is that of
// Canetti, Halevi and Herzberg, "Maintaining authenticated communication in the presence
// of break-ins", 1997, with the ledger as its broadcast channel.
//
// A [Table] is the ledger's side, and a [File] is the node's. Neither touches a disk, a
// socket or a clock. docs/spec/keys.md has the rules and the argument.
//
// # When a node rekeys
//
// K2. The node's duty. Every node rekeys after each draw closes or lapses, and whenever it offers. After a closing
// it waits for the first block, and then for a random 0.2 to 1.2 times the length of the notice. It saves any seat
// keys, then the key file with the note and both secrets, and its spare (K8), and only then sends. It repeats those
// bytes until the ledger has them, and signs no other rekey meanwhile. Then it erases the old key. A winner offers
// once in an attempt, unless it is reset. A winner that has yet to offer, in time or late, sends to every dealer.
// Any other node picks a dealer at random every 15 s, and sends to its last four picks.
//
// # Resets
//
//   - The tool takes the generation from the time of day, and always exceeds the last one that it used, those
//     in the spare, and --after, which the alarm's command has if the ledger's generation is ahead of the time. It writes a
//     new file beside the key file, and never overwrites one.
//   - The tool lets a reset expire after a day. A proposer can date its block back, so voters also go by their own
//     clocks, as for a decree, but give way once more than half of the seats have prepared the block. A node does
//     not take up a reset that has expired by its own clock or by the time of its last block, and says so. If one
//     expires in either way before it is on the node's ledger, the node raises the alarm again and takes another.
//     If the ledger is dated over an hour ahead, the command in the alarm has --ledger-time. The reset then lasts
//     until 12 hours after that time, if that is later, which at the ledger's half speed is a day.
//   - The node takes that file up only while it is locked out. It posts the note through a gateway, which checks it
//     and passes it to one dealer. It does not wait until it has caught up, because it is a stranger until the
//     ledger has the note. It erases the file once its key file has replaced it, or else at its next start.
//   - A reset changes no offer and no seat. A seated node then asks for a renewal. The next handover evicts the
//     thief.
//   - The cure for a stolen operator's key is replace-node.
//
// # The spare
//
//   - The node adds each key that it makes or is given, before it sends that key's note. It removes one only when
//     the ledger's entry has passed it, whether or not it has caught up, so a lost or restored key file displaces
//     none. It keeps its seat's voting key for as long as it lacks that. Beyond eight keys, the oldest of the
//     others goes.
//   - The tool opens the spare, and puts its keys into the reset file. They are no part of the note.
//   - The node uses such a key only to vote as a late winner, and needs no block for that. It begins no signing
//     record if the epoch's secrets show that it has sat, and notes that in its new key file. It erases the keys
//     when the ledger takes the reset.
//
// # Limits
//
//   - A node that is locked out is a stranger. A flood of new links at every other node, from four addresses or
//     more, cuts it off as a broken network would, and so delays the alarm unless its key file is gone.
//   - A link outlives a rekey. Whoever copies a node's memory, and also controls its network, can speak on the
//     links that were open then until they close. Votes, acks and notes carry signatures of their own, so that can
//     cost time and no more.
package ratchet

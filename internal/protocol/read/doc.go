// Package read is how a saved trade gets from the dealers to a reader.
// docs/spec/reading.md has the bytes and the argument.
//
// A reader sends a [Query] for trades of one entry of one block. A dealer calls
// [Disclose] for what the reader may see, and seals that to the keys in the query.
// Nobody signs a query: whoever replays one gets an answer that only those keys open.
//
// A [Reader] climbs a ladder, and stops at the first rung that proves its result:
//
//  1. Bare shares and pieces. They are right if they open the trade and redoing
//     its split gives the commitment.
//  2. Vault shares with proofs, and pieces with paths to the batch's column roots.
//  3. Whole columns, each checked by root and fingerprint. Their codeword is what
//     was saved, so if it does not open, its author is to blame.
//
// Liars can push a reader up the ladder, and a grant holder then remembers and
// avoids them. They cannot change what it finds, nor stop it while a threshold of honest
// dealers answer. The package does no I/O of its own.
//
// # Leaving a rung
//
// A rung asks only for what is still lacking, and keeps asking other seats until it has t of each thing or has
// asked all. It counts each seat's verdict once, however often it asks that seat for a run or a column. A reader
// that has yet to try the vault leaves rung 1a sooner: once t dealers have answered, and a query to all the rest
// has come back short. Liars could otherwise answer one at a time, each after 3 s. They could also give just as
// many answers as are wanted. So once that rung has lasted 2 s, a full response that leaves something lacking is
// followed by a query for the answers of all the rest, unless it was for columns. A reader leaves rung 2 after a
// short response in the same way, if only runs are lacking and that response is under 128 KiB, since the runs that
// dealers with forged roots have room for may be too few.
//
// # Suspects
//
// Suspects. An answer that opens and fails a check is a lie of that dealer's. Bare shares and pieces are checked
// afterwards, against the redone split or against r·Xᵢ, for up to four trades a rung. A liar is asked last for a
// minute, doubling up to an hour if it lies again. A dealer whose answer does not open, or holds nothing, is asked
// last for 5 s. At most t−1 seats are put last, the worst first. Only reads under a grant remember suspects. A
// party's read starts with none, and leaves none behind.
//
// # Showing the seal
//
// A dealer serves only blocks that it knows to be sealed. The dealers in reach may have voted for the last block
// and missed its seal, and fewer than q cannot seal it again. A gateway that has the block offers it to them. A
// gateway that has restarted has forgotten it, so the reader shows the seal:
//
//  1. Once a gateway has failed a call as unavailable, the call's later look-ups and reads at that gateway carry
//     sealed, which is Header ‖ Seal (3.2 KB at 64 seats). So do an attempt's later reads once one has had fewer
//     answers than it wanted, since liars who answer one at a time can put off the failure by a minute. It is that
//     of the block asked about, if that is the latest which the client has verified and its epoch still sits.
//     Otherwise it is that of the closing block in the proof of the client's latest committee. It is never another,
//     which would tell the gateway where else the member has traded. A client knows a trade's block from the
//     receipt that it saved, looked up or verified.
//  2. The gateway drops it unchecked unless no block has come for 1 s, and it is of the sitting epoch and the next
//     height. After a seal that fails its check, it checks none of that member's for a minute. It keeps a valid
//     one, checks no other at that height, and sends it to the sitting dealers, at most once a second while members
//     go on showing it.
//  3. A dealer at the height before checks the seal, at most four a second for each gateway, and takes the body
//     from its copies of locked blocks, which outlive a restart. It adds the block like one that it pulled. The
//     other dealers and the gateway then fetch it from that dealer.
//
// Why that is enough. q + t > n, so any t honest dealers of an epoch include one that precommitted its last sealed
// block. That one made the body durable first, has every earlier block, and can lock no other block at that height.
// So only the last seal can be lacking, and one honest dealer can always make use of it. Only sealed blocks are
// taken, so the order cannot fork.
//
// What it shows. The dealers are not told who showed a seal. But a block has many valid seals, so a lying gateway
// can give each member its own. If a gateway that lacks the block then passes such a one on, lying dealers can tell
// that this member is among those who ask. That is one member for each such gateway and block.
//
// What nothing can cure. Suppose that no node or gateway in reach has the seal, and no member who has it asks. As
// few as one of the t may have precommitted the block. All that they hold is then the same as in a run where it was
// never sealed, and where another block will take its place once a quorum is back. To serve from the lock would, in
// that run, show a trade as saved that is not, or open it under a grant that does not cover its true position. So
// that block's trades wait for one holder of the seal: once any member has shown it, every reader is served. If it
// is a closing block, readers who do not know of it are meanwhile served by the old committee. After a draw, the
// new dealers that were standbys never voted on the closing block, and a seal holds only the hash of its body. That
// body must come from a gateway or node that has the block, or from an ex-dealer that precommitted it.
package read

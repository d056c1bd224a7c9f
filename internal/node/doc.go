// Package node runs one ledger node. It is the driver that connects the pure
// protocol packages to a disk, a network and a clock. Its state is divided among the types of parts.go.
//
// Every node keeps the one order (history.go), fetches the blocks (catchup.go,
// lookout.go, pull.go, yielding.go) and columns (columns.go, suppliers.go, repair.go) that it lacks or that its disk has
// damaged (damage.go, lost.go, watermark.go), and serves them to others (serve.go). It gets its keys
// from package custody (seat.go), and while it sits as a dealer it has a term (term.go),
// in which it acknowledges batches (deliver.go, spares.go), votes (vote.go, vouch.go,
// ballots.go) and answers readers (reads.go), whom it serves a little longer (grace.go).
// With an archive it drops old history (archive.go), and serves that from there (past.go). It may then begin at a snapshot (joining.go).
// What it may do is decided by package permit, from facts (permissions.go) such as whether it holds its columns (holdings.go).
// When its disk is nearly full it gives up all but following the order and answering (room.go),
// and on a full disk it does those in memory (readonly.go).
//
// # Fetching spares
//
// What a gateway puts in a cover depends on how many seats have not signed:
//
//   - Up to ⌊(3f + 1)/4⌋, and under f: 16 of 64. The gateway sends: Each of their columns to a relay, and then to a
//     second, up to t in all. Relays are the first signers that get deliveries. Each dealer fetches: Each of those
//     columns from one relay.
//   - Up to n − q: 21 of 64. The gateway sends: One column to each gatherer, if f is 8 or more. Those are a sixth
//     of the signers: at each site, the first of those that owe the gateway the fewest answers. Each dealer fetches:
//     f columns from one gatherer, of its own site if that has any. A gatherer, or a dealer that is named none,
//     fetches the own columns of the first f signers.
//   - More, or the batch made no first trip. The gateway sends: f spares to every dealer. Each dealer fetches:
//     Nothing.
//
// Where dealers are at several sites, a gateway that has room gives each of up to 16 columns to a relay at every site. A dealer asks
// the relay at its own site first. If that is silent for half of the first trip, and 10 ms at least, it asks another too,
// while the budget below is over half full. That one gets three times as long, and one that has twice been overtaken gets no time.
//
// A dealer asks with the method spare, which names a batch and a seat and is answered only to sitting dealers. If
// all relays of some column fail, it turns to the signers. It asks a gatherer with the method gathered. If too few
// signers are within reach, it asks those that are in the same way, one after another and for 4 s each. Meanwhile
// it answers that method at once, with what it has.
//
//   - It makes no request twice, so a batch costs it at most one column from each signer and one from each relay,
//     beside what is gathered. It keeps what it got, even if the gateway gives up, and a repeated delivery fetches none of that again. Once
//     a search has succeeded, that batch causes no other, even if the spares were dropped.
//   - A request that fails is replaced at once. A request is overdue after 100 ms, twice the first trip and twice
//     what the dealer itself lately took to unseal a batch, or 2 s at most. It is then replaced only from a budget of
//     512 KiB a second, with a burst of 8 MiB.
//   - A gatherer has twice as long. If it fails, the call is withdrawn and the dealer turns to the signers. It passes
//     that gatherer over for 30 s, which doubles with each failure in a row up to 16 minutes. It asks no other for
//     as long as 512 KiB a second take to pay for the columns, which may have been on their way.
//   - A source has failed if it gave an error or a wrong column, or was overdue while another answered in a third
//     of the time. Signers that failed last are asked last. The last f relays to fail are passed over for 30 s.
//   - The budget and the failures are kept for each gateway apart, and a gateway has at most eight searches at
//     once. So a lying gateway spoils only its own batches.
//
// # Accusations
//
// A dealer hears accusations against gateways from each node once a minute.
//
// # Manifests for a vote
//
// To check or commit a block, a dealer needs the manifests of its batches. For one that it lacks it asks the
// round's proposer, which holds them all if it is honest. It goes on to the other dealers in a random order, and
// then to the standbys. The second node is asked after 40 ms, each later wait is half as long again, and
// a node that refuses is replaced at once. The check has no deadline but the round's.
//
// # Inside a node
//
// A node is made of nine parts (node/parts.go). Each owns its state and holds only parts above it in this list.
// The one way back is a term, which rotation lists and which holds its dealer.
//
//   - process: The config, the tasks, the metrics and the room on the disk.
//   - replica: The store, the spares, the watermark and the current view.
//   - sources: Which nodes to ask, which are ahead, and which have lied.
//   - rotation: The node's terms as a dealer, and the grace that ends each.
//   - server: The turns of those who read history.
//   - follower: The lock under which the tip moves, and the blocks on their way in.
//   - accuser: What is known of gateways that forge.
//   - backfill: The columns that are missing, and the work of getting them.
//   - dealer: What terms share in handling batches, ballots, notes and questions.
//
// A node has one value that says what it believes: an immutable ledger.State, swapped when a block becomes durable.
// Everything else follows it.
//
//   - One way in. A block reaches the disk through extend, whether the node voted for it, fetched it, or was
//     offered it by a gateway. Fetched blocks share a sync. The engine keeps no history of its own. Only a
//     node that joins from a snapshot starts from a state that it has not computed (node/join).
//
//   - One way to catch up. pull asks some node for what follows the tip. A standby does that all the time, a dealer
//     when it has a hint that it is behind, and a node with an old, empty or damaged disk until a quorum of dealers
//     is no further along. Until then it does not vote. It answers for a trade a little sooner, if after 3 s only
//     22 are in reach and no 22 say that they are ahead, and it always serves what proves itself, so that nodes
//     which restart together do not wait on each other. node/catchup decides all this.
//
//   - One fetcher. Every request for blocks, manifests and columns goes through fetch, which keeps one window of
//     bytes in flight and gives each peer a share of it (package fetch).
//
//   - Damage does not roll the ledger back. A node whose log, signing record or watermark shows a later block than
//     its tip neither votes nor answers, and others do not count its height. It fetches the missing block and
//     resumes from its own log (node/damage.go, node/recovery).
//
//   - Not every dealer unseals every batch. The gateway holds 18 to 20 seats in reserve, and sends them only their
//     columns. They get their shares too if the others fall short of a quorum (gateway/pipeline/reserve.go). They
//     still serve those trades by the vault.
//
//   - Columns may come late. To vote for a block a dealer needs its columns, but to add a sealed one a node
//     needs only the manifests. A missing column is copied from a pool mate, taken from a dealer's spares, or
//     rebuilt from 22 others by one node for its whole pool, in the background. Only the dealers of a committee
//     that has yet to seal a block wait until their columns are durable, because the last committee may vanish once
//     the new one signs. Until then the outgoing dealers are asked first, even those that were replaced. A dealer
//     that was away gets its column from any one that acknowledged the batch, which keeps a spare. That fails once
//     the spare is dropped at its cap, or if the acknowledgers have left their seats (bug 89, bug 90).
//
//   - Cold data is checked too. scrub reads the whole history from the disk in the background, and what fails is
//     mended like any other gap. A batch that nobody can supply is reported, and only a decree makes nodes stop
//     waiting for it (node/lost.go).
//
//   - A term is a dealer's time in one epoch: its keys, key shares, agenda and engine. The engine stops with the
//     epoch. Its secrets leave the disk with the closing block, and a copy in memory serves readers for ten seconds
//     more.
//
//   - Secrets have one owner. custody makes, saves and erases the node's keys as handover.Participant decides, and
//     gives the term a copy. It also replaces the node's own key in each round. That key's file lies outside the
//     directory.
//
//   - Nothing waits on the agenda for good. A note that is not ordered in ten seconds is dropped, and its sender
//     repeats it. Gateways, dealers and the winners of a draw have room there, and every node has one place for its
//     rekey.
//
//   - Doubt stops the process. A failed write or sync, or a sealed block that contradicts the node's own, ends it.
//     So a node stops taking trades before its disk is full, and on a full one it starts read-only. Bad input never
//     does: it is refused, and its sender is named in the log and in sealed_node_refused_total.
//
// # The data folder
//
//   - owner. Holds: The ledger and the node that the directory belongs to, written by the first start that is not
//     refused. If it is lost: Written again, unless the secrets are another's.
//
//   - history/. Holds: Blocks, manifests and the seat's columns in append-only segments, an index, and the batches
//     that wait to be ordered. If it is lost: Only the damaged records are fetched again. Nothing is set aside.
//     With an archive it also has the catalogue of volumes and the state after the last dropped one
//     (docs/spec/archive.md).
//
//   - scrub. Holds: How far the scrub has come. If it is lost: A new pass begins.
//
//   - keyshares/. Holds: The epoch's key shares, encrypted under a key in secrets-7. If it is lost: Readers take
//     the vault road.
//
//   - spares/. Holds: The columns of seats that did not sign for theirs, for this round and the last, under a cap.
//     If it is lost: Those seats need another acknowledger, or 22 holders.
//
//   - kept/. Holds: Dropped volumes that absent nodes will need, under a cap. If it is lost: They need an archive.
//
//   - secrets-7, and key.secrets-7.copy beside the key. Holds: Epoch 7's signing, delivery and storage keys, and
//     the vault share. If it is lost: Mended from the other, or from memory. If both are lost, the next handover
//     makes new keys.
//
//   - secrets, secrets.copy. Holds: The dealer's last re-sharing, so that a restart repeats it, and whether it has
//     sat as a founder. If it is lost: Made afresh.
//
//   - spare. Holds: The node's keys, encrypted to its operator's key, for a reset. If it is lost: Written again
//     from the key file.
//
//   - deposit-1. Holds: The public deposit of the vault key that epoch 1 made (node/depositor). If it is lost:
//     Gathered again from other nodes, before the node is stocked.
//
//   - at-risk. Holds: The position of an old trade of which a sample found too few columns. If it is lost: The
//     alert ends until a sample finds such a trade again.
//
//   - places. Holds: The paths at which the key file has lain, beside which twins may be left. If it is lost:
//     Made afresh.
//
//   - engine/. Holds: The signing record: the dealer's height, round and lock. If it is lost: The dealer abstains
//     for two blocks, and keeps its keys. If it is old, the dealer goes on from the copy in its watermark.
//
//   - evidence/. Holds: A proof against each dealer that this node saw sign twice. If it is lost: Other dealers may
//     have one too.
//
//   - accusations. Holds: For each gateway that forged this seat's root, the batch that proves it. If it is lost:
//     Pool mates accuse too.
//
// Beside its key file a node keeps key.mark, its watermark: the last block that it held, the decrees that it has
// seen, and what it last signed. That is how it knows an old or empty directory.
package node

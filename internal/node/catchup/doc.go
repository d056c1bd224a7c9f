// Package catchup decides whom a node pulls blocks from, and when it may answer
// and vote. It has no clock, socket or goroutine: a driver calls [Planner.Step],
// makes the calls that it returns, and reports how each one ended.
//
// A standby, a dealer that fell behind, and a node with an old or empty disk all
// get blocks by a [Pull]. They differ only in which rule asks for one:
//
//   - The survey asks every dealer for its height. The node may vote when a quorum, itself included, has told
//     it a height that it has since reached. While no block comes, it asks those ahead again every 3 s.
//   - The chase pulls bare blocks from a node that claims to be ahead, and if the reply is full,
//     several ranges at once from any dealers (ranges.go). Their manifests are fetched by hash,
//     unless the node is far behind and they are small. The ranges reach at least as far as over f dealers have said.
//   - The watch has a node that does not vote follow the tip, with manifests and columns. On a long link, two full
//     replies in a row start the ranges.
//   - The relay has a standby watch a pool mate in place of its dealer, and pass over a slow one (relay.go).
//   - The audit asks a second opinion, and shuns a source that holds blocks back.
//
// On a long link a node also connects to its sources ahead of need.
//
// A [Lookout] finds a later committee when the dealers that the node knows are of no help.
//
// The rules say when to pull, and who may be asked. Package fetch chooses among those,
// sets the size of a reply, and replaces a source that is late.
//
// A claim counts towards the survey's quorum only under the seat's voting key. Under any
// other key it is a reason to pull and no more: a node that is far behind knows no key
// that its peers still hold, and a dealer that has seen its epoch close has erased its own.
//
// Take a block that the node's committee sealed before the node started. A quorum
// voted for it, and so held the block before. Any two quorums share a sound dealer,
// one that does not lie, and the survey waits for that dealer's height. So the node
// votes at that block or later. A node that has lost blocks knows so by its watermark:
// it does not count itself, and the driver reports no height for it. So damage on
// every dealer delays the survey, but does not roll the ledger back. That holds for
// any answer since the node started, so the survey may keep each dealer's least.
//
// The argument covers one committee. If a node catches up with dealers that are
// all a block short of closing their epoch, it then follows later epochs as any
// dealer that fell behind does. Its votes there rest on its record of them.
//
// # Blocks, manifests and columns
//
// A search for a column, for a damaged block or for a sealed block's manifest has a last resort, once it has asked
// every listed node: the nodes that were replaced, and the seeds. Each node keeps the address of every node that
// was ever listed. A replaced node may be a thief's, so its answers are checked like any other, it stays a
// stranger, and it is never followed for the tip. By stalling it can make a search that fails anyway last 10 s, as
// any standby can.
//
// Blocks come first, and bare. A node asks one peer that claims to be ahead, and gives every other turn to dealers.
// If the reply is full, it asks random dealers for four consecutive ranges at once, or for as many as the link has
// bytes in transit, up to 32 and 8 MiB. It holds a range that comes early until it can be checked. It stops when no
// dealer has a range, or when f + 1 have said that they have nothing more. A range waits for a dealer whose share
// is full, unless a request to that dealer is late. The height that one of them claims beside a range can raise the
// goal, but not lower it. Checked blocks wait in a queue of 4 MB for their manifests, and those that are ready
// share one sync. Columns follow in the background.
//
// A node that is far behind fetches small pieces in bulk, since their requests cost more than their bytes:
//
//   - From 256 blocks behind, manifests come with the ranges, which then have up to 32 blocks. That takes room for
//     two blocks with their manifests in half of the window.
//   - Once 128 columns are due, they are asked for in bundles of up to 32. A bundle takes an eighth of the window,
//     between 16 and 128 KiB, or 3 KiB on a link that may be narrow. It is asked of the pool, then of the last
//     dealer that supplied this seat's columns from its spares, and then of t other dealers. A standby first waits
//     up to 4 s for its own dealer to hold it. Each column is checked by itself, and one that its bundle did not
//     bring gets a search of its own.
//
// # Following the tip
//
// A node that does not vote follows the tip by one request at a time, whose answer has the manifests and columns
// attached. A pool's standbys form a chain in the registry's order, so that every node sends the ledger once. The
// first follows the dealer, and each of the others follows the mate before it, which is its feeder. Each checks all
// that it keeps, and passes a block on once that is durable.
//
// On a busy ledger the first standby takes steps of a second, or of about 1 MB if that is sooner, and the others
// inherit them. All the seals of a step are checked in one sum. The last standby's copy is therefore older than the
// dealer's by up to a second, and by one sync and trip for each mate.
//
//   - Its feeder fails a call, lies, or is catching up: Follows the next node up the chain for 5 s.
//   - Its feeder has not answered in 2 s, or has not delivered what the node above it had 2 s ago: Does so for 20
//     s, but leaves out at most two mates in this way. It takes a mate back if the node on whose word it left does
//     no better.
//   - In 4 s it has gained less than an eighth of the blocks by which a random dealer was ahead: Catches up from
//     the dealers, as after an absence.
//   - It is drawn, or its dealer summons it, as a dealer does the winner of its seat: Follows its dealer at once.
//     Nobody takes steps during a handover.
//   - Another dealer summons it, as each does every 2 s while a winner has yet to offer: Fetches the blocks from
//     that dealer.
//
// So only the standby just below a faulty mate moves, and those below are under 6 s behind meanwhile, or under 12 s
// if seven mates fail together. Two liars in a row can bear each other out for as long as the dealers that the
// standby asks lie too, and it keeps to one for about 32 s. A winner does not depend on that. When every node is
// slow, none feeds more than three.
//
// When a dealer is away, the first standby follows any dealer, which attaches the pool's columns if its spares
// give them. Each column that does not come so is rebuilt by one standby, which the batch's ID names. The
// others wait up to 4 s for that one, unless a vote needs the column.
//
// # Finding a later committee
//
// The dealers that a node knows may all have left their seats while it was cut off, and be gone or lying since. So
// no answer of theirs shows that the node is level. Its tip is stale if it is dated 8 s ago, or has been the tip
// for 8 s. While it is, the node also asks others for their height and epoch (catchup.Lookout):
//
//   - Every 15 s it asks its seeds, and one random node of the ledger. Until it has first caught up, it asks its
//     seeds every second.
//   - It asks each node in whose name a stranger holds a link to it, since new dealers call a winner that missed
//     its handover under keys that it does not know yet. It asks each at most once in 15 s, and draws eight of them
//     a second, or one while blocks are coming in.
//
// An answer leaves out the list of stuck batches, and may take 5 KiB. Each second, one of the nodes that claim a
// later epoch is asked to prove its committee from genesis, and it is drawn among the newest claims. It may send three
// pieces of 16 KiB, each checked before the next, and has a second step if all were true. The asker then
// fetches from the dealers of the latest committee that was proven, until it has caught up and its tip is fresh.
// Beside 557 liars that all call it and claim a later epoch, a winner asks an honest dealer for its proof after 18
// s on average. A standby that nobody calls takes 3 minutes on average among as many.
package catchup

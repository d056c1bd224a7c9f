// Package gateway is the members' way to the ledger. It knows who they are and
// keeps that from the nodes, shares the ledger's capacity among them, carries
// their trades to the dealers in batches, and relays their reads.
//
// A gateway keeps only the roster and a few addresses on disk, and nothing that it says needs to be trusted.
// This package is its I/O. The decisions are in the three below it: pipeline (the life
// of a batch), admission (how much to take on, and to send on) and throttle (whom
// to turn away).
//
// # Who gives way
//
// Trades, members' questions and strangers' questions each have a bounded number of places. A caller that finds
// none ends calls of those who hold more than twice what it does: of 16 calls taken at random, the oldest of the
// largest holder. Such a call ends as overloaded, or as unavailable if its trade was sent on, unless HTTP has begun
// to send its answer, which then has half a second. A trade does not give way while it is in the pipeline, or for 2
// s after it is saved. A page of blocks is charged by its size. It ends at 2 MiB, or at 192 KiB while questions are
// being turned away or half of their places are taken, so that its reader is not the largest holder. It always has
// one block. Places for questions that are with the dealers are not taken back. Instead a call waits in a fair
// queue, where the oldest call of the member that has been served least goes first. A member that is turned away
// keeps its standing, so it gets in however many others there are. In a full queue, the call that would be served
// last gives way.
//
// # Trades in doubt
//
// A trade that f dealers refuse and one more ignores can be blamed on nobody. Like any trade, it leaves the window
// once a quorum has answered. It is in doubt if it has no certificate 200 ms later, or as long again as the quorum
// took if that is more. Its call can then be made to give way, and is told unavailable. A member earns one place of
// credit for each that is saved, up to 32,768, and loses one for each that is dealt in vain. A trade that no quorum
// has accepted 2 s after a quorum answered is overdue: it halves its member's credit, though not below half of what
// that member has in flight. That paces members when liars make an overloaded dealer necessary (bug 100). While
// over 2,048 places are in doubt, or have been dealt in vain in about the last minute, a member whose unsaved
// trades are more than its credit is told overloaded. So one with no credit may have one trade at a time. A member
// whose refused shares stand out from the others' may have been framed, so it is not throttled. For a minute it may
// have only one trade at a time whenever others are being turned away. These rules and throttling apply again when
// a trade is cut into a batch, since dealers charge a gateway for each batch until a block lists it.
//
// # Connections
//
// Connections are bounded in number and in weight. One weighs 32 KiB, or 96 KiB if it speaks HTTP. To that come 32
// KiB for each open HTTP request that is not being served, 256 KiB during a write, and up to 256 KiB of bytes that
// have led to no call. Past either bound a sixteenth are closed. Those go first whose holder has most: a member, or
// for connections that have shown no token, their network. A connection on which 64 calls are being served does not
// count against its holder's others. Among equals, the longest idle goes. Of the idle connections that have shown
// no token, all but the newest go before any member's only one; those that are spared may be a quarter of the
// bound.
//
// # Bounds
//
//   - Wait before another dealer is asked too: twice what the fastest f+1 take, and at least 100 ms for a look-up
//     or 300 ms for a read. For a look-up, the registry, old blocks, or a read that wants at most f answers, it is
//     at most a quarter of the call's time, and the further dealers are drawn at random, since members and liars
//     can influence the ranking.
//   - A TLS handshake: 8 KiB of hellos from a client; the Go client reads 4 KiB from a gateway.
//   - Time to send a request; to take an answer; to take any of it; between calls: 15 s; 90 s; 30 s; 10 minutes.
//   - Wait of a query for its list: a third of a beat.
//   - Wait for a place in a batch: 3 s and twice the time of an ack, then overloaded.
//   - Life of a batch: 2 minutes, then unavailable.
//   - Owed to one dealer: 24 MiB, of which 8 MiB or 32 batches are in flight.
//   - After a quorum has answered: failed deliveries are retried for 2 s, and slow ones awaited for 10 s. That is
//     extended by 10 s, at most twice, if most of the batch is overdue and an awaited dealer has meanwhile answered
//     an earlier one. When a dealer that still answers misses a batch with overdue trades, it is spared all such
//     batches, and goes on with the newest. That does not apply if it has answered most of the later ones, counted
//     up to the newest that it has answered.
//
// # Limits of the calls
//
// Read returns early, with the answers so far, once they come to 16 MiB (128 KiB if the query is for one trade and
// no columns) or to the member's share of the gateway's memory. A read of many trades or of columns ends as
// overloaded if its time passes with no answer while more than f dealers are awaited. An answer that is larger than
// any honest one to its query is passed on empty. No response is over 32 MiB or has over 32,768 fields, and no
// error is over 8 KiB. If a read of the last block's trades, any read after a closing block, or a request for the
// registry falls short while no block has come for 1 s, the gateway sends its last block to the sitting dealers, at
// most once a second. It does the same after a look-up or a call for blocks has failed, if it lacks a manifest of
// that block. The dealers check it like any other. Dealers who missed its seal and are fewer than a quorum may have
// no other way to get it. A gateway that lacks that block passes on the seal that a reader shows with Lookup or
// Read. A dealer checks at most four such blocks and seals a second from each gateway. A question that more than f
// dealers shed is put to no others, and ends as overloaded. A dealer sheds one that has waited 1 s for its turn.
// Committee, Post, PutRoster and Status need no token. With a good one they are charged to the member, and both
// SDKs send it with Committee. Without one they are charged to the caller's IPv4 address or IPv6 /56, within 128
// MiB that only such calls use.
//
// Holders of a grant. Settlement needs more than an equal share, so its calls for blocks carry grant_claim: the
// grant key P, and a proof of knowledge of p in the context H(grant-claim, ledger, the member's signing key). A
// claim that fails is malformed. The gateway follows the ledger's grants, within about a second. While P has one,
// that member's questions have a limiter of their own, and get half of the dealers' places while other members wait
// too. They are charged to P, so members who share a grant key count as one. A claim gives no right to read.
//
// Committee returns one committee with its proof. The latest is encoded once for all callers, and a caller that has
// it gets an empty answer. One that the gateway no longer holds is fetched from a dealer, once for all who are
// waiting, and only for a member. Anyone else is refused as in a call that needs a token. With goal_epoch it
// returns a page from known_epoch, also only to a member. That is the gateway's anchor if it lies on the way to the
// goal, and otherwise the seals up to epoch, or nothing if epoch is 0. The gateway checks a dealer's steps before
// it serves them, and keeps up to 4,096 for a minute. A page of over 4 steps yields to trades, as a roster does.
//
// The Roster call serves the gateway's roster to members and to other gateways, and PutRoster delivers one. From
// its file, a gateway takes only a roster with a higher number than its own. It tries a file that it could not read
// again every second. After a restart it believes its file until a block names a later roster. If its roster is
// neither the one that its latest sealed header names nor made from that one, it sets stale_roster in its status
// and logs a wait. It goes on serving the members that it knows, and tells any other caller unavailable.
//
// # Lists of queries
//
// The gateway hedges for each reader separately, so a dealer that sits on a list costs what one that sits on a
// query does. A listed query cannot be taken back, so its read keeps its place at the gateway until it is answered,
// even if the caller has left.
package gateway

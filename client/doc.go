// Package client saves private trades on a sealed ledger and reads them back.
//
// Most programs call [Open] on a member's profile, then [Member.Resolve], [Member.Submit]
// and [Member.Read]. A controller that must survive its own crashes submits through
// an [Outbox]. A grant holder calls [Member.Settle].
//
// Gateways and dealers are not trusted: everything returned has been verified
// against genesis. Calls fail over and retry until their context ends, so give
// each a deadline. Errors have a stable [Code]; test for one with errors.Is.
//
// # Which gateway
//
// The Go SDK ranks the gateways at random when it connects, and keeps to the first while that has not failed. Every
// 3 s it gives a call to its own gateway again, and sends that call to another too after a quarter of its patience.
// The others come in a new random order for each call, because dealers see by which gateways a slow call comes, and
// an order that lasted would name the member. For 10 s, one that has served a call leads them, and one that has
// failed comes last. A connection to any of them is closed once it has been idle for 10 s. A slow call goes to
// further gateways as far as the budget allows. With over 16 calls of one kind in flight the SDK uses all gateways.
// With fewer, a trade that takes over half the patience adds 100 to the first gateway's score, and any other takes
// 1 away. Above 200 the SDK moves on to the next gateway in its ranking, at most once a minute and for a token
// unless another gateway has just been prompt, and closes the connection that it has left.
//
// The Go client takes at most 64 KiB in answer to Submit or Lookup, 16 KiB to ManifestPart, 2 MiB to Roster, and
// 32 MiB to any other call.
//
// # Streams
//
// While a stream is more than 1 s behind, it moves on to the next gateway after any page of blocks that gained less
// than twice the time that it took. So no gateway can keep it behind by giving true blocks slowly.
//
// A large answer has no fixed timeout. A call for blocks, a read or the registry ends only when its gateway has
// sent under 1 KiB in 15 s.
//
// A stream fits its link. It keeps a window of the bytes that the link carries in 5 s, which starts at 32 KiB, and
// is measured by verified answers alone.
//
//   - An answer moves the window by its part of what was in flight. A prompt one adds up to 50 times its size, and
//     one that took over 5 s takes away at most its size. The time for which the link lay silent, up to 10 s, is
//     taken off as latency.
//   - A page of blocks holds half a window. A block whose commitments are more than that comes without its
//     manifests, and those are pulled from several gateways by ManifestPart. A part is batch header ‖ bytes(64
//     commitments) ‖ path, where the path leads from their node of the manifest's tree to its root.
//   - Entries are fetched in order, as far as the window has room. One of over two windows is read trade by trade.
//   - After an answer that took over 1 s, entries go to the gateways in turn, and the first hedge waits 10 to 20 s
//     as long as bytes are arriving. A gateway whose last entry took over twice the median gateway's time is passed
//     over for up to a minute.
//   - If nothing is served for 15 s and the latency, a window that has grown starts afresh. What was in flight is
//     asked for again, and the connections on which it was arriving are closed.
//   - The member's timeout ends a stream only if it has been served nothing for that long.
//
// # Sending to a name
//
// A member resolves a name under the roster that the header of a proven tip names, for each trade. So it encrypts
// nothing to keys that were retired before it asked, whatever its own roster says and whichever gateways lie. In
// Go, calls share a proof if all of them began before its challenge was drawn. A draft that was kept is checked in
// the same way before it is sent again. If a party's keys are retired by then, the draft is not sent, and a look-up
// either gives its receipt or proves it absent. Any block that saves it after that proof comes after the
// retirement, so it can never bind. While no quorum answers, a kept draft is not sent either, but one that is saved
// already still gets its receipt. With the receipt in hand, the member judges the trade by the header of its block,
// and reports one that binds nobody. If its reference in an outbox has passed to a new draft meanwhile, the caller
// gets that draft's outcome. A client that was given no roster fetches one, and makes the same checks.
//
// A fetched roster is kept in the profile if it is the very one that the header names. The file is rewritten only
// once the log has grown by a 1,024th, or the gateways have changed. It then gives the gateways and the pin too,
// unless the profile's own roster has a higher number.
//
// # Which gateways a member uses
//
// A running member uses the gateways of the newest roster that it was given or that a verified block has named,
// unless its program named the gateways itself. It never goes back to a lower number. A fetched roster that is
// later than the named one may never be ordered. So its gateways are added, with the removed ones whose until is
// above the highest number that a block has named, and it removes none until a block names it. Calls that are under
// way move to the new gateways. While a member has only such a roster, a proven tip makes it ask its gateways for
// the named one, at most once a minute. That lets it give up the gateways that are no longer in force.
//
//   - trades by name, or judges its receipts: from the tip or the receipt, as above.
//   - follows the ledger: from each block, and fetches the roster in the background.
//   - reads, looks up or follows: from a proven tip, which it asks for in the background if it has not asked for
//     about a minute.
//   - has a call that a gateway has promptly failed as unavailable, and that has gone unserved for 5 s or half of
//     its timeout: likewise, if it has not asked for 5 s and its budget allows. If a gateway has shed the call,
//     that is a minute. Otherwise a member that has never asked does so at once.
//   - was opened from a profile: from the profile's two roster files, within a second of a change. TypeScript looks
//     at each attempt of a call.
//
// Only the last works once all of a member's gateways are gone. A running member's pin does not move with the
// roster, since it follows the committees itself.
//
// # When a block is confirmed
//
// Save confirms a receipt whose epoch is before the first that the call has split the draft for. Only an earlier
// call can have earned such a receipt, so a new trade never pays for this. Lookup confirms a receipt, and a stream
// the last block of each page, if that is of an epoch before the pin that it asked with, or of one that the pin has
// since passed over. A header from before the pin that proves a registry or is given as the tip is confirmed too,
// unless it is the closing header by which the member went on from its last pin, and no page had led to that pin.
// Read, ReadReceipt and Settle give a trade only if its block is confirmed, or is of the epoch that is pinned when
// the trade has been rebuilt. If Read finds that its receipt's committee has left, it looks the trade up again. A
// gateway cannot tell a forged receipt or block from a true one. For a minute after dealers have refused a
// confirmation, it asks for them in random order, so that the quickest liar does not answer every retry.
//
// # Grants in a settlement
//
// Settlement takes the member's grants from the registry that a header names, and fetches it again whenever a block
// names another. It asks dealers only for covered positions, and never passes over one of those, whatever they
// answer. It passes over another only once its registry is as new as a proven tip. If a later grant covers a
// position that was passed over, it goes back there, or ends with grant_extended if it has yielded a later trade. A
// settlement that resumes holds the positions that earlier runs passed over against the registry of a proven tip,
// in the same way.
//
// # Failing over
//
// A call tries the gateways in random order, except that the Go SDK starts at its own. The budget says when it goes
// on to another, or returns to one.
//
// A gateway's refusal has no proof, so it ends a call only if all gateways give one and none names a time to come
// back. A gateway's unknown_id or "no later block" is never believed. A stream that needs a quorum tries for 10 s.
// It then ends with unconfirmed once every gateway has said so or has failed for 2 s, and it waits for any whose
// first attempt is still running.
//
// A stream that follows polls again once every gateway has said "no later block" or has failed. If only some have
// said so by half of the member's timeout or reporting interval, it has the dealers prove the tip, and polls again
// if it has that block. Without that proof the time runs on.
//
// A client opens each split as a reader would before it sends it, since a miscomputed one would get a receipt and
// use up the trade's ID. If two splits in a row do not open, the call ends with malformed.
//
// On stale_epoch a client fetches the latest committee, and splits the same draft again. A receipt counts only if
// it verifies and is for the ID that was sent. If a save ends without one, the error carries the ID and the draft.
//
// # Rosters and references
//
// A trade goes to the keys that are in force. Before it encrypts anything, submit has a quorum of dealers say which
// roster that is. If the profile's is older, it fetches the changes from a gateway, and keeps the result as
// fetched-roster.json. If a party's keys are retired while the trade is in flight, submit prints the receipt and
// fails with unknown_member: the trade is saved, but binds nobody. A trade that waits in the outbox is never sent
// to keys that have been retired since.
//
// A change of a few members costs about 1 KB. A whole roster of 40,000 has nearly 4 MB, which takes 15 s at 2
// Mbit/s. A program's download goes on when a call times out, and a command's is taken up by the next command.
// fetched-roster.json may lack the last few changes, so take keys from Resolve, and not from a file.
//
// A reference keeps its meaning when either party's keys are replaced. If its trade was saved in time, the same
// command gives that receipt. If not, the trade is made once with the new keys.
package client

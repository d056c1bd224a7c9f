// Package client saves private trades on a sealed ledger and reads them back.
//
// Most programs call [Open] on a member's profile, save each trade with [Member.Place], and read
// one with [Member.Read]. A grant's holder calls [Member.Settle] to get every trade in order.
//
// Gateways and dealers are not trusted: everything that is returned has been verified against genesis. Calls fail over
// and retry until their context ends, so give each a deadline. Errors have a stable [Code]; test for one with errors.Is.
// A Member is safe for concurrent use, and a program should keep one for as long as it runs.
//
// # Saving an order once
//
// Give each order a key when you make it, and store the key with the order. [Member.NewKey] returns a good one.
// Then pass the order to Place, as often as it takes:
//
//	order := client.Order{Reference: member.NewKey(), To: "bakery", Body: body}
//	receipt, repeated, err := member.Place(ctx, order)
//
// The ledger saves at most one trade for each key. That holds after a crash, a restored backup or the replacement of
// either party's keys, and when two copies of the program run at once. A repeat gets the first receipt.
// A key is never freed, so an order that recurs needs a new key each time.
//
// There are three kinds of answer.
//
//   - A receipt and no error: the order is saved, and binds both parties.
//   - A receipt and an error: the key has that trade, and this will not change. It is [ErrReplayed] if the trade is another
//     order, [ErrEnded] if it binds nobody, and [ErrWrittenOff] if it is lost. [IsFinal] reports these.
//   - No receipt: nothing is known, since this call or an earlier one may have saved the order.
//     Repeat it under the same key, after mending whatever the error names. Never give it a new key.
//
// To give an order up, call [Member.Withdraw]. Either that ends the key, or you get the receipt of the trade that won.
//
// Keys such as "order-17" and UUIDs work too. They have no time in them, which makes them slower on a long
// ledger, and awkward once the member has lost one of its own keys: see [KeyTime] and [Member.WithFirstCard].
//
// An [Outbox] is a queue over Place, for a program that does not store its orders itself. It keeps each order on disk
// until that has its answer. Losing or copying an outbox changes no answer.
//
// [Member.Submit], [Member.Prepare] and [Member.Save] make a trade with no key. Only the [Draft] then
// keeps a retry from being a second trade, so the program must keep that until it has the receipt.
//
// # Receipts
//
// A [Receipt] proves that a trade has its place on the ledger, and shows nothing of its parties or its body.
// Anyone who has genesis can check one with [VerifyReceipt]. To show a third party what a trade said, use [Member.Prove].
//
// # Names and keys
//
// The roster is the authority's list of members, which binds each name to an [Address]. A member can have its keys
// replaced, as after a theft, so name a counterparty by its name. The SDK fetches the changes of the roster
// by itself, and nothing is ever saved for keys that have been retired.
//
// A member keeps its former keys in its profile. They read its earlier trades, and show whether an order was saved before
// the replacement. If one is lost, the orders that it may have saved are refused with [ErrLostKey], and later ones work.
//
// # Finding and judging trades
//
// [Member.Find] lists the trades that bear the member's tag, and tells nobody which those are. A saved
// trade need not bind anybody, because the ledger cannot see inside it. Before you rely on one that
// you did not make, read it, and judge it with [Member.RosterFor] and [Trade.Parties].
//
// # Members from before version 4
//
// This SDK reads every trade, and saves only once the ledger runs version 4 of the protocol. Until then it fails with
// [ErrOldLedger]. A member that was admitted earlier must then call [Member.Upgrade] once, or run `sealed member upgrade`,
// so that its old references keep their trades. Until it has, Place fails with [ErrNeedsUpgrade].
//
// docs/spec/order-keys.md gives the whole rule, and docs/spec/client.md says how the SDK chooses gateways and how long it waits.
package client

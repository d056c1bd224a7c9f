// Package handover moves the vault key and the draw key from one committee to the
// next, without either being whole anywhere and at a cost that does not depend on
// the ledger's history.
//
// Every node folds the ledger's handover notes into a [State]. Every node also
// runs a [Participant], which holds its secrets and says what to save and post.
// Neither touches a socket, a disk or a clock.
//
// An attempt at a handover has these steps:
//
//  1. Drawing. Sitting dealers post a [Partial] each, and a threshold of them name
//     the winners. A renewal, and the founding, keep the sitting dealers instead.
//  2. Keying. Each winner posts an [Offer] of fresh keys, inside a [Rekey].
//  3. Dealing. Sitting dealers post a [Resharing] of their shares (Desmedt and
//     Jajodia, 1997). Winners [Accept] them, or strike one out with a [Complaint].
//  4. When one quorum has accepted the same threshold of re-sharings, their
//     interpolation is the new sharing, and the epoch closes after a [Notice].
//
// Each re-sharing also vouches for the sitting committee, so the chosen ones are its
// [committee.Certificate], by which a newcomer believes it without the history.
//
// A winner that was cheated and did not say so in time gets its share by an
// [Opening], off the ledger. One that was absent is dealt its sub-shares in escrow, which
// its peers release after its [LateOffer]. One that has lost its keys can [Ask] for a renewal.
//
// Every node also rekeys after each draw (package ratchet), so that an old copy of its
// key cannot offer in its name. That is what makes the re-sharing proactive.
//
// Secrecy assumes nothing about timing: no sub-share of an honest dealer's is ever
// revealed, and silence is never taken for a complaint. It assumes that at most f
// dealers of each committee that reaches Dealing are bad, counting those who keep
// their secrets when they should not. With f+1, both keys are lost for good. As in every
// joint Feldman generation, founders can bias the public keys a little (Gennaro,
// Jarecki, Krawczyk and Rabin, 1999), which helps them compute no x·R.
//
// docs/spec/handover.md has the formats and the argument.
//
// # What each party does in a notice
//
//   - A winner: Dials the other winners, over the first half of the notice. It is seated only by the closing block.
//   - A gateway: After a block with an accept or a tick, asks dealers for the hint: the coming committee's
//     encoding, with zeros for its first height and voting keys. Once t agree, it dials the winners, and sets
//     hint_within_ms in its replies to Submit to half of the time left.
//   - A member: Fetches the hint at a random moment within that time, and at most 5 s, for a token of its budget.
//     The Go SDK also builds its tables.
//
// # When a dealer says enough
//
// A dealer says "enough" 7 s after it saw a quorum's offers, unless a winner that it heard in that time has yet to offer.
// It hears a winner while a rekey of that winner waits on its agenda. It stops waiting for a winner that has had
// none waiting for 2 s, or that shows a third: an honest winner has at most one rekey ahead of its offer.
//
// # A node's part
//
//   - It begins its signing record when it first finds itself seated, and then saves that it has.
//   - It saves its fresh secrets before it offers them, and its re-sharing, on whose signed note two computations
//     must agree, before it posts it. The polynomials and e are never saved.
//   - It offers only when it holds its seat's columns, apart from those that are written off. It may lack those of
//     the last 64 blocks. It repeats each note every second until the ledger has it or has moved on.
//   - It sends a complaint, a plea or an answer to one only if the complaint convicts a second time: under the key
//     that the ledger lists, and against a fresh decoding of the re-sharing that still bears its dealer's
//     signature. So one fault in its memory or arithmetic publishes no sub-share of an honest dealer. In doubt it
//     stays silent, and computes again a second later.
//   - Each secrets file records how far the state had come. On an earlier state the node posts nothing, and
//     destroys nothing that it could need later.
//   - It computes its shares from the ledger and its re-sharing key, or from its escrow, at any time in the new
//     epoch. It checks them against the committee's commitments.
//   - It asks for a renewal if it is seated and has lost its keys, has been reset since it made them, has had no
//     share for 45 s, or has refused a gateway for its pending batches. It asks once it holds its columns.
//   - It destroys its founding key, founder or not, once it has the block that closes epoch 0. A founder that lacks
//     the key does all but vote in that epoch.
//   - It destroys the keys of a lapsed attempt at once. It never erases secrets because they are damaged.
//   - It takes an epoch's secrets off its disk as soon as the closing block is durable there, or the next committee
//     has sealed a block, whatever its clock says. For a grace of 10 s from then it serves a trade's parties with a
//     copy in memory. Then it erases that, and removes the key shares. A restart ends the grace.
//
// # Limits
//
//   - An epoch's file is overwritten without waiting for the disk, but that is durable only after a sync, which may
//     queue behind a save or an earlier epoch's erasure. If power is lost before, the next start erases it again.
//   - A proposer that claims a time 10 s ahead can bring a draw or a lapse forward by that much, or stop the ticks
//     for that long.
package handover

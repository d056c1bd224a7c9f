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
package handover

// Package authority carries out what the holders of the authority's keys decide.
//
// Anyone writes a Proposal. Each holder reviews and signs it with no network.
// Anyone then applies it: the committee orders it as a decree. A change of members
// or gateways also gives a new roster, which the decree names by its digest.
//
// A proposal holds no prose. What a holder is shown is worked out from the very
// fields that are signed, against the holder's own genesis and roster.
//
// # Numbers, links, expiry and kept proposals
//
// Every act is a decree, which the committee orders on the ledger. A change of members also makes a new roster, of
// which the decree holds only the number and digest. Keep the proposal until apply has written that roster:
// applying it again writes the roster again, and neither trading by name nor settlement can go on without it.
// Before it offers such a decree, apply keeps a copy of the signed proposal beside the roster, such as
// roster.json.decree-7-1f0c42aa, and removes it once the roster is written. Remove one yourself only if its decree
// is expired_decree or replayed. Decrees are numbered without gaps, and each names the one before it by a link that
// nobody can know until that one is signed. So finish one before you propose the next. propose takes the number and
// the link from a sealed block, once over two thirds of the dealers confirm that it is the latest.
//
// A decree expires 72 hours after it is proposed, or when --valid-for says, up to 30 days. The holders are shown
// when. Until then anyone who holds the signed proposal can apply it. To cancel it sooner, use up its number with
// another, such as call-round. Dealers allow 10 s for their clocks, and a decree that was on its way when ordering
// stalled can be sealed when it resumes. So a decree has lapsed for certain only once a block is dated after its
// expiry. Until then apply says unconfirmed, which on an idle ledger can last until the next round. The roster of a
// change of members that lapsed or was cancelled still bears the holders' signatures. Hand out only a roster that
// apply has written.
package authority

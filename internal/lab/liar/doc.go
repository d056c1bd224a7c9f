// Package liar turns a running node or gateway into a dishonest one.
//
// A liar stands between the honest code and the network, and holds the process's
// keys. Each kind is a small type that overrides what it needs of [honest].
//
// # The liars
//
// Liars are dealt out in turn, among those that will have occasion to lie, or liar names one. They keep lying
// through handovers and restarts. One that needs a seat acts as a forger while it has none.
//
//   - twins. Needs: a seat. Does: Runs a second node with the same keys. Even seats hear one and odd seats the
//     other, so in its turn it proposes two blocks and votes for both. In an odd seat's turn it signs each prepare
//     and commit for two blocks.
//   - locker. Needs: a seat, and its name. Does: Lockers vote only in each other's turns, and never commit. In
//     their own turns they show the quorum of prepares to one honest dealer, which alone locks. It is never dealt
//     out.
//   - censor. Needs: a seat. Does: Proposes empty blocks.
//   - hollow. Needs: a seat. Does: Acknowledges every share and signs for every column at once, and checks and
//     keeps none.
//   - refuser. Needs: a seat. Does: Refuses good shares: whole batches, or the same trades as every other refuser.
//   - forger. Does: Serves wrong key shares, vault shares, pieces, columns, spares, blocks, manifests, committees,
//     registries, tips and receipts. It signs false denials, and claims that the ledger ends at its first block.
//   - boaster. Does: Claims false heights, and signs for them. It spends every allowance of rekeys at once, so it
//     offers no keys and wins its seats late. If its fault ends, its operator resets it.
//   - dripper. Does: Serves blocks one at a time and late, or withholds them, and leaves all other requests for
//     data hanging, those for spare columns too.
//   - spoiler. Needs: a handover. Does: Seals bad sub-shares to a third of the winners, and garbles late openings.
//   - accuser. Needs: a handover. Does: Posts a wrong part of the draw, re-shares a wrong secret, and complains of
//     every good re-sharing.
//   - deserter. Needs: a handover. Does: Does nothing to hand over. If it wins, it accepts and then goes silent.
//   - parrot. Needs: a handover. Does: Replays notes and decrees.
//   - junk_roots. Needs: a gateway. Does: Certifies batches in which up to a third of the column roots are junk.
//   - selective. Needs: a gateway. Does: Delivers to a bare quorum, and shows each certificate to half of the
//     dealers.
//   - counterfeiter. Needs: a gateway. Does: Answers with forged receipts, other trades' receipts, made-up
//     refusals, and false proofs of a change of roster.
//   - tamperer. Needs: a gateway. Does: Spoils the answers, blocks, committees, registries and proofs of the tip
//     that it relays.
//
// The three that need nothing also lure nodes into asking them, by claiming to be an epoch ahead.
package liar

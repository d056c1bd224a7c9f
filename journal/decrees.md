# Decrees: proving the registry, and chaining what the authority signs

**Problem.** The authority's tools start from genesis. They took the newest block of the first 22 nodes to answer, and then believed 22 dealers of that block's committee about the
registry. An independent review of 55a26c1 had 22 founders, long since standbys, answer with block 1. `apply` then confirmed a revocation that it never sent. The same lie made `propose`
give a grant a future number, and that decree later undid a revocation. We ran the review's four attacks again on 55a26c1, with 7 seats, and all four worked.

The mistake was to count "more dealers than may be faulty" in a committee that nobody had shown to be sitting. The fault model bounds liars in a committee only while it sits.

## Proving the registry

| Option | Verdict |
|---|---|
| Replay every block with a decree | Not built. Nothing proves that none was left out, short of all headers. |
| The registry's digest in every header (the review's idea) | Chosen, in 2e84a5c. It adds 32 bytes to a header and a receipt, and is computed only when a decree is applied. |
| A Merkle tree over the registry's items | Not built. A reader wants to know that *no* grant covers a position, so it needs the whole list anyway. |
| The pools by their digest, the rest in full | Chosen. A member gets the grants in a few hundred bytes, and a field that is added to the registry is covered with no further work. |

Nodes keep only their latest registry, so the reply carries the node's own sealed tip. A caller whose header is older than the last decree is moved forward, never back.

A header proves the registry as of its block, and not that the block is the last. That takes a quorum's answer to a fresh challenge (`follow.FindTip`). The tools use it unevenly, on purpose.
That a block holds a decree stays true for ever, so `apply` succeeds without it. That the ledger *lacks* something is true only of a recent tip, so `propose`, the list of grants and most refusals need it.

## The link

| The link covers | Verdict |
|---|---|
| The previous decree's content | Whoever guesses the next acts can compute it, as the review points out. |
| The hash of the block that ordered the previous decree (the review's suggestion) | It cannot be in that block's own header. It is also less random than it looks: on an idle ledger a faulty proposer chooses the time, and the rest is known, but for the signatures in the body. |
| The previous decree **with its signatures**, and its block's time and parent | Chosen. Nobody can compute it before the holders have signed that decree, whatever the dealers do. |

The link also has the block's height. `apply` follows the heights back to find an old decree, so running it twice needs no index at the nodes.

## The expiry

It is compared with the block's time, since every node must reach the same verdict years later. Voters refuse a time that is ahead of their clocks, but not one that is behind.
So a faulty proposer on an idle ledger can date a block back to the one before, and order a decree that expired in between.

The first idea was for voters to refuse that by their own clocks. It was at first not built, for fear that a block on which a few honest dealers had locked
could turn invalid for the others. The independent attack below built it, with a bound. The link, not the expiry, is what protects a revocation.

An expired decree leaves the agenda at its expiry. Otherwise it would call for empty blocks until its ten seconds were up.

## Left

`sealed dev handover` and `sealed dev up` still wait on the word of the cluster's own nodes, though the decree's link is proven. `sealed log` prints one node's order as far as that node serves it.
The number of dealers that have a revocation's block, and whether a process is ready, are claims, and are printed as such.

## Attacked independently

Six things broke. Each test failed before its cure.

| Attack | Cure | Test |
|---|---|---|
| A faulty proposer dates a block back and orders an expired decree. The slack was the whole idle time: a round, which genesis allows to be a year, plus any outage. | Voters refuse by their clocks. | `TestABackdatedBlockCannotOrderAnExpiredDecree` |
| `apply` said `expired_decree` by its own clock, of a decree that could still be ordered. A block in flight or a fast clock was enough, with no liar. | It says `unconfirmed` until a block is dated later, and stops offering the decree. | `TestApplyCallsADecreeExpiredOnlyOnProof` |
| One signed decree with a false, high number made a gateway count every true decree as old, until its restart. Anyone could then keep them out by replaying a public one. | Every decree has its own allowance, whatever its number. That is also less code. | `TestADormantDecreeDoesNotKeepLaterOnesOut` |
| Reordering the signatures of such a decree gave enough distinct notes to fill an honest gateway's share of every agenda. | Dealers keep no decree that is ahead of its turn. | `TestADormantDecreeTakesNoRoomOnTheAgenda` |
| Replaying a signed decree whose act is invalid made dealers blame honest gateways, which raises an alert. | Only a bad signature is the gateway's fault. | `TestAGatewayIsBlamedOnlyForADecreeThatIsNotSigned` |
| A roster is signed apart from its decree, and never expires. One gateway served the roster of a cancelled admission to `RosterFor`, and `Resolve` then gave the impostor's address. | Names resolve only by a roster that a block names, or that the caller gave. | `TestARosterThatWasNeverOrderedResolvesNoName` |

**Refusing by the clock.** The engine does not judge again a block that a quorum has prevoted, so the fear above holds only if the locked dealers have also lost those votes with their logs.
That is rare, but the halt would be for ever, so a voter refuses only as many blocks at one height as there are seats. Liars have at most a third of those turns, and an honest proposer's block ends the height.
A block every minute on an idle ledger was the other option. It leaves a minute's slack and costs half a million blocks a year. Nothing can help when a height stalls: a block that was voted for in time may be sealed at any later time.

**What held.** Reading found no way past the link, the registry's digest, the search for an old decree, the audit's tip or the console's height.
`TestEveryByteOfTheRegistryIsProven` tests the digest, but not that `Survey` and `Block` use their proofs, which the deleted `TestLiarsCannotSetTheRegistry` did for the old logic. That test is back, against forged proofs.

**Still open.** A roster that was signed and never ordered is accepted by a gateway or member to whom a person hands its file.

# Attacking the system as built

A reviewer who had written none of it read the specifications and then the code at 9c3c074, as an attacker with 21 dealers of each committee, any
gateways and members, and control of timing. [The threat model](../docs/threat-model.md) has the resulting tables and the limits that remain.

The review found **no fork, no leak and no lost data**. It found two wrong answers and nine ways to stall or exhaust honest processes. All the
figures are counts or simulated time, from the named tests run without their fixes, except the one marked. To run them as they are now:
`go test ./client ./internal/{follow,gateway,node,node/agenda,order}`.

We had guessed that the flaws would be in the two new things: the compressed proofs, and our own rounds around CometBFT. Most were in the glue. The
commonest mistake was **a bounded queue that goes to whoever is quickest**, since a liar does no work and so is always quickest.

## What broke

| | Before | Fix | Why that fix |
|---|---|---|---|
| A saved trade was denied | 3 of 3 restarted voters said `unknown_id` | 99d6839 | They remembered the block in hand only in memory, and only if they had checked it. The signer's lock is on disk already, and is just the set of blocks that may have a seal. |
| A receipt could show a false field | `{"position":99, …}` verified | ca8a15b | Go's parser takes the last of two values, and a person reads the first. |
| One dealer could stall a gateway | 26 blocks behind after 43 s, and growing | ebb3285 | Polls stayed with whoever brought news, so they gathered at the quickest. Limiting their stay would still leave all three at liars one time in 27. Five more small calls a second, each to a fresh dealer, depend on nobody's record. |
| Liars could keep a dealer from catching up | It asked 20 liars over 40 times and never caught up meanwhile. One run escaped by luck after about 70 s (a 32-core Xeon, shared with other work). | 99d6839 | Each liar was shunned for 5 s and held the one slot for 300 ms, so 17 could hold it for ever. Dropping the other hints after a good pull would let a dripping liar drop the honest ones. So hints are a set, drawn from at random. |
| Anyone could stop members at the next handover | `Successions` refused as overloaded | a4b0692 | All calls with no token shared one account. Asking for a token would shut out verifiers who are not members. |
| Liars could exhaust a gateway's memory | 210 MiB for one read | a4b0692 | An honest answer may be 4 MiB, so a limit on each would not do. The reader already asks again for what it lacks. |
| A gateway could use up another's room at the dealers | The replay was ordered | 99d6839 | Room was charged to the gateway in the header, whoever had sent the certificate. |
| A gateway could queue ahead of the others | Behind 512 batches | 7753364 | Its quota is charged once for a batch, however often that is sent. |
| A lying proposer could hold a round | 4.9 s, against 0.7 s | 621c5ff | The allowance for checking a large block ran even when no check had begun. |
| Early notes could use up a proposer's turn | 1,921 to check | caa1c17 | They cannot be checked when they come. Two a turn would slow an honest dealer's 21 complaints too much. |
| Votes of far rounds cost checks under the engine's lock | 1,000 of 1,000 in a second | 8358fcb | They are genuine, so nobody was shunned, and not kept, so none was a repeat. |

A client also took responses of 256 MiB from a gateway. With reads bounded, 32 MiB is enough (4f386a0).

## What held

These were tried on paper against the code, and are arguments, not runs, unless a test is named.

- **Forking through our own rounds.** Proposers, re-proposals, skips and waits decide only what the machine is offered and when. Safety rests on three things that none of
  them touches: the signer never goes back; the machine precommits a block only on a polka of checked votes; and the signer's lock replaces any prevote
  that no later polka releases. A lost or half-lost log leaves the machine with no lock or an older one, and the third rule covers both.
- **Dragging rounds forward.** A skip takes 22 seats. Cutting a wait short takes a tally that no quorum can come of, which 21 votes for no block do not make.
- **A 22nd share from one honest dealer.** Its delivery key meets chosen points in two places, pads and answer keys, and both go only into labelled hashes. Its vault share meets only an R that counts.
  A complaint opens only a point whose logarithm the accused has proved that it knows.
- **A proof made after its challenge.** This passes the Schnorr check, since that does not tie T to the commitment. So the comment and the specification were wrong to say that a dealer multiplies only
  points whose logarithm the sender knows. The binding then refuses the trade, whatever the product was (`TestACopiedRNamesNoNewReader`, d821501).
- **Flipping bits of a sealed share**, to learn from whether it is still a scalar. Either way it is refused with the same bit.
- **Adding up shares across epochs, lapsed attempts and refreshes.** Each has its own polynomial. Holding a client in an old epoch gets its shares sealed to keys that are destroyed.
- **Small-order and non-canonical input.** Every key on the ledger or in genesis is checked; the identity is refused as R, as a reader's key and as an ephemeral key.
- **Repeated nonces.** Proofs hash the secret and the whole statement. A trade's key is a function of its plaintext.
- **Grinding IDs to collide in the duplicate index.** Its hash has a secret seed.

Two attacks of the design had no test that mounted them: the existing ones sent the same trade twice, and stopped a copied R at the Schnorr check. Both now have one (d821501).

## Is [LockSurvivesACrash](ibft-tests.md) as strict as it was?

Its check was changed twice. 479545c added one: a locked dealer votes for no other block. ad23a4d replaced that: a locked dealer prevotes for its block, and
not even for none. We built each version against two bugs in `driver.Vote`, and ran it 20 times.

| Runs that failed | At first | 479545c | ad23a4d |
|---|---|---|---|
| No bug | 0 | 0 | 0 |
| The signer's lock is ignored | 0 | 20 | 20 |
| A locked dealer prevotes for no block | 0 | 0 | 20 |

So each is stricter than the last, with the same faults and timing. To the letter, ad23a4d dropped precommits from the check. A bad one needs a polka, and so a bad prevote,
but the clause costs nothing and is back (4403ca1). The first version caught neither bug: the test does not drive a forgetful dealer all the way to a fork.

## Not done

The vector code in `internal/crypto/group/lanes`, the store's recovery, the throttle's statistics and the TypeScript client were not reviewed, nor was anything after 9c3c074.
The findings were mounted on 4 or 7 seats or on fake dealers, and not under load. The worst limit found was that the founders signed with keys that are never erased. It was
closed later, by [founding keys](setup.md#founding-keys).

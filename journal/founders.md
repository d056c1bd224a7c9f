# Drawing the founders by commit and reveal

**Problem.** The founders make the vault key, which never changes. They followed from the hash of genesis, and the guide said to agree on the terms first. An independent review of 55a26c1
showed that this does not help: the last operator to hand in a descriptor varied one founding key, and with 60 of 600 nodes had 22 founders after 10 s on one core. A fair draw gives that with chance 1.1e-7.

| Option | Verdict |
|---|---|
| A public beacon, named in genesis | Not built. It needs an outside service and its verifier in both clients. |
| Each operator's signature on the terms as its random value | Not built. An Ed25519 signer can make any number of valid signatures, so the last would grind those. |
| A delay function over the hash of genesis | Not built. It would remove the withholding below, but rests on a guess at the attacker's hardware. |
| Commit in the descriptor, and reveal once the terms are fixed (the review's suggestion) | Chosen, in a84d9e7. It costs each operator one command. |

Commit and reveal alone is not enough. Once the values are public, an attacker can grind *other* terms around the same commitments, and every descriptor would still match.
So a reveal carries the operator's signature on the terms, genesis holds those signatures, and `reveal` refuses a second set of terms for one value. The signatures are kept out of the seed.

The value is derived from the operator's key and a nonce in the descriptor, so there is no new secret file to lose.

**What withholding buys.** The last to reveal sees the founders first. If the draw went on without a missing value, an attacker with m operators could choose among 2^m committees, so it does not go on.
What remains is to force a new ceremony, with the withholder's name known. After k ceremonies the attacker has had k draws: 1.1e-7 × k in the review's setting.
It could finish an abandoned ceremony later, but that is one of the same k draws, and `genesis check` refuses it against a descriptor that has been committed again.

**Test.** `TestTheLastDescriptorCannotPickTheFounders` grinds a founding key against all that the last operator knows. With the values taken out of the seed it picked the founders in 16 of 16 ceremonies.

Genesis of version 1, whose founders signed with their identities, is no longer read.

## Attacked independently

Reading found no way to pick the founders that the guide does not state. The ideas tried were different terms for different operators, a contributor left out, a copied commitment, and an abandoned ceremony.
Go and TypeScript were given 2,700 altered genesis files with fresh IDs and reveals, of which 826 were valid. They agreed on every verdict and every committee.

Two weaknesses stay. The last to reveal can sign in many ways, and so make many IDs for the same terms and founders, which comparing the ID catches.
And the refusal to reveal twice rests on a file, so a rehearsal from a copy of the folder gives the value away; the guide now says so. A verifiable random function of the terms,
in place of a committed value, would need no such file. It was not built.

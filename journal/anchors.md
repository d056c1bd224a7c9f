# Anchors: the chain key alone convinces nobody

## The problem

A [committee's proof](committee-proofs.md) has the same size at any age because the chain key vouches for it. That key never changes, so 22 shares from any one epoch forge every committee for ever ([bug 95](bugs/95-chain-key-fools-newcomers.md)).
Verifiers went by seals only while they knew of something recent: a roster of 7 days and 672 epochs, a checkpoint or receipt of 30 days, a closing block of an hour, or a proven tip. A thief had only to wait.
With a roster of 8 days, a test's `Submit` returned a receipt of epoch 1,099,511,627,777.

## The options

Only the last was built. Sizes are for 64 seats and rounds of 15 minutes. A step with its voting keys measures 5,423 bytes and a proven committee 22,254, and the rest is arithmetic.

| Option | Why not |
|---|---|
| Longer limits | The thief serves the true committees up to the limit, and then its own. |
| Every seal since the pin, and nothing else | A year costs 190 MB. Without the chain key's proof, 43 old voting keys would forge endless epochs, where they forged one. |
| A recursive proof of all seals | The [prototype](bugs/95-chain-key-fools-newcomers.md) took 36 s a step, needs a trusted setup, and liars can outrun its prover. |
| An anchor in every proposal | The holders of an urgent revocation could first have 190 MB to check. |
| A Merkle root of the committees, with a path in each receipt | An old receipt cannot carry a path to a later root. The whole list is only 1.1 MB a year. |
| **Pages of seals, and anchors as a decree of their own, each with the chain key's proof** | Chosen. It adds a requirement to every forgery and removes none. |

It replaces the four ages, the cap of epochs, and every use of the clock in judging a committee. [The specification](../docs/spec/ledger.md#pages) has the rules. Three of them come from asking what happens when all is slow.

- **Pages grow from 4 epochs.** A full one takes 111 s at 100 kbit/s, which no call's timeout allows. A page that is cut short by the goal does not double the next, since it says little of the link.
- **A member keeps asking other gateways for an anchor.** Otherwise one liar holds it for hours with true seals.
- **A node's lookout is exempt.** Its committees only say whom to ask, and it checks every block anyway.

## Figures

In simulated time with four seats, so computing is free.

| | Before | Now |
|---|---|---|
| A gateway crosses 672 epochs, with nodes 200 ms away, one that hangs and one thief | 18 s | 4.8 s |
| The same, 33,600 epochs behind, with an anchor 672 epochs old | the chain key's word | 4.8 s |

A member with a roster of a year, 600 epochs behind on a link of 80 kbit/s, saved its first trade after 777 KB and 78 s, of which the seals were 566 KB. With an anchor that two of three gateways hid, it took 327 KB and 33 s, since that run first asks the others after 30 s.

Neither a year's walk nor a walk at 64 seats on a slow link has been run.

## What it costs

- Promise P30 now depends on offline signers. A month without an anchor costs each newcomer, gateway start and command 16 MB, which is 26 minutes at 80 kbit/s. `SealedAnchorOld` fires then. A ledger of version 1 can have no anchor.
- Liars' refreshes multiply that by 50, and no cap is left ([bug 114](bugs/114-refreshes-lengthen-a-return.md)). A wrong answer is worse than a slow one.
- The holders of a revocation check no seals, but its proposer, who has a network, must still walk from the roster's pin.

## What a second reading found

The wrong guess was that guarding the pin is enough. A committee from before the pin still rests on the chain key alone, and a liar can also answer a walk with a true page that ends past the epoch that was asked for. The SDKs allowed for both. These did not:

| Who | What the thief did | Test |
|---|---|---|
| A gateway that starts at a closing block, or is two epochs behind | Gave it a forged block of a past epoch | `TestTheChainKeyForgesNoBlockForAFollowerThatIsBehind` |
| `sealed status` and the authority, while the tip is a closing block | Gave them a forged registry, and so false grants | `TestTheChainKeyForgesNoRegistryBesideAClosingBlock` |
| `sealed handovers` | Moved the pin ahead, after which a retry could take a forged committee | `TestNextMovesThePinByOneHandoverAtMost` |
| `sealed evidence --node` | Could pass over its forged committee, and so frame a dealer | None; found by reading |
| `sealed evidence --committee` | Could send a forged file. The command now says `unanchored`, and takes `--anchor` | None with a thief |

The three tests failed before their mends.

An existing test caught one more, which the walk itself had opened. A member trusts the closing header by which it went on from its last pin. After a walk that pin is a committee which has left, so its stolen voting keys could name a stale roster there, and a trade went to retired keys (`TestTypeScriptTakesNoTipByAForgedClosingBlock`). Both SDKs now have that header confirmed if a page led to the pin.

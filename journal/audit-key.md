# The audit key

[sharing.md](../docs/spec/sharing.md#boxes) and [ledger.md](../docs/spec/ledger.md#audit-keys) specify it, and [the threat model](../docs/threat-model.md#a-bad-committee) says what it leaves.
This entry says why it is built so, and what it costs. The arguments are a model's, and no person has reviewed them.

## The problem

The vault key never changes, and a trade's key came from it alone. So one committee with 22 bad dealers opened every trade, past and future. With 60 bad nodes of 600, `sealed risk` gives that a chance of 0.4% a year.
The lab showed it in every run, as its control: one dealer more than are tolerated opened all the trades that it had overheard. Ciphertext is public, so nothing can mend that afterwards.

[The keyed form](keyed-form.md) already wrapped each trade's secret for a third reader S, and S was the identity. What was missing was a way to set S, and to get its secret s to the right people and to no node.

## Where S is named

| Option | Verdict |
|---|---|
| In the roster | Rejected on paper. A disclosure must be judged without a roster. |
| In the registry alone | Rejected on paper. A writer would need a proof of the registry for each save, and a split made just before the decree's block would be saved as malformed. |
| Only the current key, in each committee | Rejected on paper. A read by the vault would fetch and verify the trade's own committee, of 24 KB, only to learn S. |
| **Every key so far, with its first epoch, in each committee** | Chosen. It adds 8 bytes and 40 for each key. A reader needs only the sitting committee. A trade in flight gets `stale_epoch` and is split again, as at any handover, so a change of key needed no code in the path of a save. |

Both lists are extensions, which take no bytes when they are empty. So every earlier genesis, committee, registry and decree keeps its bytes and its hash.

## How a new ledger gets its first key

The first design left genesis alone. The authority would enact the decree after the founding, and `propose` would refuse the first roster until a committee had the key.

| Option | Verdict |
|---|---|
| A decree after the founding | Not built for new ledgers. Every test cluster would wait for a second handover, and begin in round 2 with one more decree, which programs can see. The guard would sit in one tool, and anything saved in epoch 1 would be open for ever. |
| **The key and its boxes in genesis** | Chosen. No epoch of a new ledger is without a key, and nothing waits. Upgraded ledgers still use the decree. |
| `genesis assemble` reads the secret | Rejected. Anyone may assemble the terms, and that is likely to be an operator, who must never have s. A holder makes a public file of boxes instead. |

That choice changed the box. Its hash was to cover the ledger's ID, but that is the hash of genesis, which now holds boxes. The ID guarded nothing there: a box for the same two keys on another ledger gives the same holder the same secret.

It also gave the assembler two new ways to cheat, by a key of its own or by boxes that open nothing. That was noticed only on reading the promise that nobody need trust the assembler. `genesis check --audit-key` now catches both.

`genesis assemble` refuses to run without either the boxes or `--no-audit-key`. That breaks scripts that found a ledger. A warning would have left the leak as the default.

## How a grant's holder gets s

| Option | Verdict |
|---|---|
| A file that each grant's holder copies | Rejected on paper. A late grantee would have a grant and no file, and each change of key would stop the office until someone copied one. |
| A list of boxes in each `Grant` | Rejected. `Grant` is a public type that programs compare with `==`. And the ledger could check only the number of boxes, so a proposal with a false list of grants would lock the office out. |
| **One list in the registry, in which each box names its audit key and its grantee** | Chosen. A box has 96 bytes where it could have 32. The ledger checks that a decree has just the boxes that are due, and a holder who signs offline sees who gets the key. |

Boxes take no randomness. So each holder computes them afresh before it signs, and a threshold of signatures vouches for what no node can check.
The price is that one holder's signature gives s to the grantee, even if the decree is never applied. `show` and `sign` say so. Any holder could give s away in any case.

Saying so was thought to be enough, and that was wrong. Anyone may write a proposal, and a holder who signs offline cannot tell whose a grant key is. The ledger's check of the boxes comes after the secret has left.
A tester got s by adding one box ([bug 986](bugs/986-a-proposal-could-divert-the-audit-key.md)), and had a stolen key set again ([bug 987](bugs/987-a-stolen-audit-key-could-be-set-again.md)). So each holder now names the new key's file and the grants itself.

An empty box never replaces a full one. Otherwise a second grant, signed after the holders had lost a key, would take it from the one member who could give it back.

## A reader that lacks s

An earlier prototype printed sound trades as malformed when it lacked s, and reported no error. Three rules prevent that and its relatives.

- **The lack of a key is an error of the whole read, and never a trade's result.** Its code is not `unavailable`, since that code lets settlement call a written-off trade lost.
- **The key is fetched only once dealers have served the trade.** So a stranger still gets `not_authorized` from a quorum, and a party never asks for the registry.
- **Only the registry of a proven tip shows that a box is bad.** Otherwise one gateway could stop the office with an old registry, or by sending the code itself. A good box needs no proof, so a late grantee still reads without a quorum.

The first rule went too far. Once nobody had a key, two unreadable trades ended all later billing, even after the authority had written them off ([bug 985](bugs/985-a-lost-audit-key-ended-all-billing.md)).
A trade is now passed as written off if a proven registry shows both that it is, and that no grant carries its key.

## What it costs

These are trades of 2 KB at 64 seats, on one core of a shared EPYC with AVX-512, while other work kept the machine's load near 90. Means and medians of ordinary benchmarks varied by a factor of five, by CPU time too.
So one process ran each step 150 times in turn, with and without an audit key, and took the tenth percentile. The table has the median of five such runs, with the range in brackets.

| Who | Work | With no audit key, µs | What the key adds, µs |
|---|---|---|---|
| Controller | Split | 428 (324–460) | 2 (−1 to 11) |
| Controller | Open its own split before sending it | 431 (323–460) | 12 (5–32) |
| Controller | The first such check in an epoch, which builds tables | 1,437 (1,156–1,447) | 164 (156–224) |
| Settlement | Open one of 32 trades, with each wrap's multiplication by itself | 147 (109–172) | 49 (38–55) |
| Settlement | The same, with those multiplications in one batch | 160 (109–162) | **20** (8–25) |

A controller pays about 2% of its arithmetic. Its split computes all three wraps in one pass of eight lanes, so the third was paid for already.
Settlement pays 12%, which is 0.4 of a core at 20,000 trades a second. The first version paid 33%, because it reused the code by which a party opens one trade.
One run without the hand-written assembly added 32 µs to a controller's check of 872, 1,439 µs to its first check of 3,284, and 146 µs to settlement's 858.

Nodes and gateways do no more for a trade, and no trade has more bytes. A grantee fetches the registry once for each audit key that genesis does not give it.

A client builds the tables of its check anew in each epoch, though the vault key and the audit key stay the same. Keeping them would save about 1 ms for each member and handover. That was not tried.

## What was tried against it

- The lab's thief gets the vault key, each trade's r and all ciphertext. It tries zero, the vault key and r, each as the trade's secret and as the key of each wrap. In one run of the planted trial it opened none of 792 trades, and all of them once it had s too.
  On a ledger founded with no key it opens the trades before the first one. With a planted bug that leaves the key out of the third wrap, every trade is saved and read as ever, and only this check fails.
- The lab's older attacks on the dealers now have the audit keys, so that they test the threshold as strictly as before. The search of every node's disk, log and traffic looks for s too.
- That thief tries the attacks that its author thought of. It shows that the code does what the specification says, and is no proof of the specification.
- A planted bug that lets anyone read was no longer caught as a leak: the stranger got the dealers' shares, and opened nothing. The lab still failed the run, under another name. That bug is now planted on a ledger with no audit key.
  The same masking applies to any check that asks only whether a stranger's read failed, and not why.

## What is left

- A member splits for the last committee that it has seen. So a gateway that keeps its first split after a change of key can open that with the old audit key and the vault key ([bug 988](bugs/988-a-first-split-for-an-old-audit-key.md)). This was first taken to concern only trades in flight. [A lease](the-committees-lease.md) has since cut it to five minutes.
- Every grant carries every key, whatever its range. A grant for a range could carry only the keys of that range, but positions map to epochs only through the blocks, which a holder who signs offline does not have.
- `sealed dev start` upgrades an older cluster, and sets no audit key on it. We looked at having it set one, and that would be worse.
  It would put the key into the folder that holds every dealer's secrets, so it would guard nothing. It would make a deposit that nobody had asked for, which opens all earlier trades.
  And whoever then follows the upgrade's own step for the audit key would have two keys, of which their salvage names one.

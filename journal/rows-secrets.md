# Verdicts on keys, erasure and safe defaults

Independent reviewers and testers, all models, listed these from the records or by reading.

| What was said | Verdict |
|---|---|
| A stolen seat outlasts its reset | Fixed: [374](bugs/374-a-stolen-seat-outlasts-a-reset.md) |
| After a lapse, a moved dealer or a crammed gateway waits 15 minutes | Fixed: [373](bugs/373-a-move-waits-after-a-lapse.md), [500](bugs/500-a-crammed-gateway-waits-after-a-lapse.md) |
| A winner that is replaced in its draw offers no keys | Not reproduced: the tester's scene and its control pass, with four dealers |
| A share stays in memory beside a volume that hangs | Fixed: [501](bugs/501-a-hung-volume-kept-secrets-in-memory.md) |
| A share stays in a bare mount point | Fixed: [502](bugs/502-a-share-in-a-bare-mount-point.md) |
| Lapsed keys stay on a lagging node | Fixed: [503](bugs/503-lapsed-keys-on-a-lagging-node.md) |
| A read-only node keeps a replaced key | Fixed: [504](bugs/504-a-read-only-node-kept-a-replaced-key.md) |
| Secrets outlive 5 s on a slow disk | Open after an attempt: bug 106 |
| A cut-off dealer serves a revoked grant | Narrowed, for one that is back in touch. The rest is a limit: bug 93 |
| Few addresses keep out auditors | Narrowed from 4 to 128, and cured for a node that is locked out: bug 69 |
| The check of an anchor passes on silence, and covers one step | Fixed for anchors, and not for rosters' pins: bug 206 |
| One bad sector keeps a node down | One more case is fixed, and a cure for another failed: bug 148 |
| A dealer offers before its history is synced | Not reproduced. No offer vouches for a column any more, since a dealer syncs its history before its first vote. The tests of H8 pass, which wipe whole folders. No run cut the power at just that write |
| A moved key leaves a twin; an old folder brings one back; a read-only data disk; the race in the sweep of key shares | Fixed earlier: bugs 364 and 367 |
| Nodes sign some messages twice, so one computing fault may give a key | Guarded, by reading: `sign.PrivateKey` computes each signature twice, and verifies it. Constant time was not measured |
| A thief with a data folder and its operator's key votes with no alarm | A limit that the threat model states. In the heists the thief opens every spare that it copies, and gets no key of a seat that does not count. That key owns the node, and the spare exists so that it can restore the vote |
| A liar has a lagging winner's keys erased | Not within the threshold. With old keys it could: [625](bugs/625-a-liar-had-a-winners-keys-erased.md) |
| Heirs of an unordered transfer sign anchors | A limit under bug 95. By reading, a page's committee must also verify under the chain key, so without that their anchor names only a true one. `TestHeirsOfAnUnorderedTransferMisleadNoMember` passed 20 times |
| The head of an unordered roster puts out the authority's upload | Read, and not run. Made-up heads displace only other flat uploads, and from version 2 on the authority makes none. On a ledger of version 1 it is still so |
| `--as-of` shows which positions were refused; `deal offer` hints at a recent member; liars mark a member by its gateway | Not run, and left. The first is the documented count in a statement, and names nobody. The others are weaker forms of bug 92 |
| Flooding connections delay a gateway's members | No new attempt. `TestAFloodKeepsNoTurnForGood` passes. The cure in bug 223 changes admission, and takes more cores to judge than were free |
| Liars cost a member its priority | No new attempt. A framed member's acks are exactly a cheater's (bug 65), and to open the disputed share would be a new protocol that gives liars a 22nd |
| A lying gateway has junk ordered | A limit, not run. P11 forbids that a node can tell a member's trade from another |
| Bugs 92 and 94, and a committee with 22 bad dealers | Limits, with proofs in their files |

## Where a sentence was the only defence

| The sentence | Now |
|---|---|
| Back up neither the data folder nor the key's | Both are tagged and flagged (bugs 368 and [505](bugs/505-the-shipped-layout-was-not-tagged.md)). No mark binds a snapshot, or a program that is not told to heed it |
| The archive's key must not be able to delete | Guarded: bug 398 |
| Let no node's operator run a gateway | Refused: [506](bugs/506-a-nodes-operator-could-run-a-gateway.md) |
| Turn off core dumps | The process does: bug 366 |
| Turn off swap | The shipped units forbid it. A process cannot: copies of secrets lie all over its heap, and locking more than 8 MB takes a privilege. To refuse a start would end the README's first command on most laptops |
| Keep `key.mark` and the data on different volumes | Not guarded. A node can compare devices, but not see what a snapshot covers, and a machine's image takes both ([bug 97](bugs/97-whole-machine-rollback.md)). To refuse one volume would stop every node that has the shipped layout at its upgrade |
| Wipe one node at a time | `retire-node` refuses unless the pool keeps a stocked node. No program is asked before a disk is wiped |
| Revoke a removed member's grants | `propose` lists the grants that stay, also for `replace-key`. It cannot tell whose they are, since P11 needs a grant's key to be unlinkable to a card |
| Give a name to nobody else | Each holder is shown that the account is joined, before it signs. A refusal would bar the return after a theft, and a member that has lost its key has nothing to prove itself with |
| Hold receipts against an anchor | `verify` says `unanchored`, and succeeds, since fooling it takes 22 stolen shares |

A second model judged the unguarded rows anew, by reading, and added no guard. To refuse one volume, a removal beside a grant, a reused name or an unanchored receipt would each break a use that e4252846's documents allow. And no program is run before a disk is wiped.

## Runs

All had three shared cores. The code was 06bf5d80, or that with bugs 625 to 631 fixed.

| What | Code | Result |
|---|---|---|
| `make test-keys-planted` | Before | All flaws but one were caught. That one's test timed out, since its ten clusters each waited 90 s in turn. Tests now stop at their first failure, which a second model found no weaker, and it is caught in 144 s |
| The patches of the four sets of planted bugs in `internal/lab/planted` | With 625 | All apply |
| The testers' six first cases of secrets, and their controls | Before, and with 625 | All pass |
| 400 heists | After | All pass |
| `moving_attacker`, 22 dealers among 44 nodes | After, but for 631's second sync | No violation in 9 handovers, with 32 nodes taken over and reset. Secrets went within 0.92 s |
| `moving_attacker`, 64 dealers among 128 nodes | 2d249525 | No violation, and all 4,794 trades saved. Secrets went within 2.1 s. On crowded cores, handovers paused for up to 8 s |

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
| A thief with a data folder and its operator's key votes with no alarm | Not tried. That key owns the node, and the spare exists so that it can restore the vote |
| Heirs of an unordered transfer sign anchors; uploads of an unordered roster; small leaks; floods of a gateway; liars cost a member its priority; junk is ordered | Not tried |
| Bugs 92 and 94, and a committee with 22 bad dealers | Limits, with proofs in their files |

## Where a sentence was the only defence

| The sentence | Now |
|---|---|
| Back up neither the data folder nor the key's | Both are tagged and flagged (bugs 368 and [505](bugs/505-the-shipped-layout-was-not-tagged.md)). No mark binds a snapshot, or a program that is not told to heed it |
| The archive's key must not be able to delete | Guarded: bug 398 |
| Let no node's operator run a gateway | Refused: [506](bugs/506-a-nodes-operator-could-run-a-gateway.md) |
| Turn off core dumps | The process does: bug 366 |
| Turn off swap | The shipped units forbid it. A process cannot: copies of secrets lie all over its heap, and locking that takes a privilege. To refuse a start would end the README's first command on most laptops |
| Keep `key.mark` and the data on different volumes | Not guarded. A node can compare devices, but not see what a snapshot covers, and a machine's image takes both ([bug 97](bugs/97-whole-machine-rollback.md)). To refuse one volume would stop every node that has the shipped layout at its upgrade |
| Wipe one node at a time | `retire-node` refuses unless the pool keeps a stocked node. No program is asked before a disk is wiped |
| Revoke a removed member's grants | `propose` lists the grants that stay, also for `replace-key`. It cannot tell whose they are, since P11 needs a grant's key to be unlinkable to a card |
| Give a name to nobody else | Each holder is shown that the account is joined, before it signs. A refusal would bar the return after a theft, and a member that has lost its key has nothing to prove itself with |
| Hold receipts against an anchor | `verify` says `unanchored`, and succeeds, since fooling it takes 22 stolen shares |

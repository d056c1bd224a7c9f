# Set-up, the authority, and the tools around them

Figures are single runs on a 32-core Xeon that was heavily shared with other work. Where an option has no figure,
it was rejected on paper and not built.

## Founding with no shared secret (bc3f17e)

One person used to make every key in one folder. Rivals cannot accept that, nor trust whoever writes genesis.

- **Every operator signs genesis.** It adds a second round, and proves nothing that comparing the ID does not: every
  link and signature is already bound to that ID, so a node on another genesis simply meets nobody.
- **Signed descriptors and a deterministic assembler** (chosen). Each operator checks its own entries and compares one
  ID. A node's own key signs its entry too, or an operator could list a rival's key under its own name.

Checking that my nodes are present is not enough. An assembler could list its own nodes under my name and so pass
the limit of seats for one operator, so `genesis check` also refuses strangers under a checked name
(`TestAnAssemblerCannotCheatUnseen`). Two things stay with people: whether two names are one company, and the
founders, which follow from the ID and so can be ground by whoever picks the ledger's name. A beacon among the
operators would fix the second at the price of another round. We printed the founders and said so, which was not enough: see [founders](founders.md).

## Founding keys

Every committee signed with keys that it then destroyed, except the first, which used its identities. Those are backed up and live for ever, so a
thief had years to collect 43 and sign another epoch 1 for any client that starts from genesis. `TestKeysStolenAfterTheFoundingForgeNoLedger` did so.
Secrecy had no such flaw: founders have no delivery keys, and the vault key is dealt under fresh ones that they post on the ledger.

| Option | |
|---|---|
| Founders post fresh signing keys on the ledger | Whatever orders those is signed by identities, and can be forged in turn. |
| A recent checkpoint in the roster | It moves the trust to the authority's long-lived keys, and `sealed verify` has only genesis. |
| A second key for each node, in its descriptor and in genesis (chosen) | No further round. Every node needs one, since the founders follow from the hash of genesis. |

The key has a file of its own, which the config names. In the data folder it would be lost with a disk before the founding, and the config folder is read-only under systemd.
A node that is no founder could destroy its key at once, but waits for epoch 1 like the rest: one start on a draft of genesis would otherwise cost it the key that the real one needs.
`genesis check` compares these keys too, or the assembler could vote in every founder's name. A ledger of version 1 keeps running, and keeps the weakness. The change is b06492d.

## What a holder signs (bc3f17e)

| A proposal to admit one member to 40,000 holds | Size | What the holder must check |
|---|---|---|
| the next roster | 7,469,525 bytes | that 40,000 other cards are unchanged |
| the change (chosen) | 647 bytes | one card |

Each holder works out the next roster from its own copy, in 65 ms, and signs that
(`go test ./internal/ops/authority -run xxx -bench .`). So nothing can ride along unseen, and signatures do not carry over to a
rival roster of the same number. For the same reason a proposal has no prose, and names are escaped before they reach a terminal.

A decree needs the next number and a sign that it took effect, and any one node may lie about both. Replaying the ledger
would prove them, at a cost that grows with history. We take the latest registry on which f+1 dealers agree.
That a number is used does not show that *our* decree used it, so `apply` also looks for its effect.

**One hole turned up.** Members used the gateways of genesis *plus* those of the roster. So a removed gateway, cut off by the nodes,
would still be dialled by every member, and go on learning who trades. A roster's list now replaces that of genesis.
We expected trouble from a replacement node, which does not know its pool until it has fetched the decree.
There was none: `cmd/sealed/testdata/newcomers.txt` passed at its first run, with the newcomer needed for both a quorum and a rebuild.

## An audit's memory (bc3f17e)

Finding duplicates takes every ID ever saved, and a day at peak has 1.7 billion.
`go test ./internal/ops/audit -run xxx -bench IDs/disk -benchtime 10000000x`, and the same with `IDs/map`:

| | 2 million IDs | 10 million IDs | For each ID |
|---|---|---|---|
| A Go map | 130 MB | 524 MB | 1.7 µs |
| A temporary Pebble database (chosen) | 61 MB | 73 MB | 7.1 µs |

The nodes' own index was the third option, but an audit that shares it shares its faults. The rules of a block
are shared with the nodes (`State.Compose`), so an audit catches bad dealers, and not a mistake in those rules.
A real ledger of 261,645 trades on 4 dealers took 6.0 s and 90 MB. Eight forgeries that a whole committee sealed all pass
`sealed log`'s checks, and all fail the audit (cc9340c).

## Saving once across a crash (35e73f9)

The first idea was an outbox that needs no flag: recognise a retry by its content. But two sales of the same amount at the
same price are ordinary, and a controller that dies after the receipt is printed leaves nothing pending to match.
Only the caller knows what is a retry, so it gives a reference. The draft is linked into place, which cannot
replace another, so retries that overlap agree on one ID with no lock.

## Resuming settlement (35e73f9)

A cursor file beside the output can be ahead of it or behind it after a crash. So the output is the cursor: cut the last
line if it is not whole, and go on after the one before. A test cuts a small file at every byte. A run over those 261,645 trades,
killed with SIGKILL after 17,926 and started again, wrote each position once. Standard output cannot be resumed so; it has `--from`.

## The demo's size (d9c7edf)

`sealed demo` took 13.8 s with 64 dealers and 128 nodes on 32 cores. Held to 2 cores (`taskset -c 0,1`) it picks 16 dealers and 32
nodes, and took 18.2, 18.6, 19.5 and 27.5 s. About 9 s is the handover, 7 of them the wait for winners that the demo has killed.
In the slowest run the first 100 trades after the handover took 8.3 s, against 1.1 s in the others. We did not find out why.

Our first control for the search of the disks was the trade's ID, and the search did not find it: a node stores the commitment,
from which the ID follows. The control is now the commitment's R.

## A test that ran itself

A local cluster starts its processes from the running program. A draft of the alert rules' test did that from a test binary, which
ignored `node --config` and ran all the tests again: about 2,000 processes within four minutes, none of which ended with the test.
`Cluster.Start` now refuses a test binary.

## Not tried

The Dockerfile has never been built. The systemd unit passes `systemd-analyze verify`, but has not run a node. The alert rules
pass `promtool check rules`, and a test finds each of their metrics on a live cluster (57942ca), but none has been made to fire.

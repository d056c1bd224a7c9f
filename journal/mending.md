# Damage that every node shares

**The problem.** Nodes mend one another with whole records. Damage with a common cause, such as a bad release of a disk's firmware, can reach every copy before anybody reads one, and then no node has a record to give ([bug 96](bugs/96-every-copy-lost.md)). A model's review also noticed that nodes which are founded together scrub together, so that 600 of them find such damage no sooner than one.

## Staggering the scrub

| Option | Verdict |
|---|---|
| Scrub more often | It costs every disk in proportion. Not tried. |
| Wait a random time after each start | Restarts would put a pass off again and again. Not tried. |
| A time of the week and a first height that follow from the node's ID | Chosen. It reads no more than before, and a blackout cannot bring nodes into step. |

The time alone does nothing once a pass takes longer than a week, and the height alone does little while a pass takes an hour. So there are both. The height at which a pass began is stored, because an unfinished pass of the older format began at the first block.

`TestDamageThatManyNodesShareIsSoonFound` runs real scrubs in simulated time, and gives the mean wait until the first of them reads one block. 197 nodes are 21 pools of 600 nodes.

| A pass takes | Nodes in step | 197 staggered nodes |
|---|---|---|
| An hour | 79 hours | 55 minutes |
| 34 days | 417 hours | 5.0 hours |

## Rebuilding a record

A prototype mended one copy in the files of eight stopped nodes, by taking stretches from the others or flipping single bits until its checksum held. The block had 1,002 bytes. It succeeded with 32 bytes overwritten at another place on each node, and with the same bit flipped on each. The nodes then mended one another, every trade was read, and saving went on. It failed with the same 32 bytes overwritten on each. That was one run of each case. The prototype is not kept. It was told where the records lay, did not try manifests, and trusted a checksum of 32 bits, which millions of trials on a large block could meet by chance.

`sealed mend` [follows the specification](../internal/ops/mend/doc.go). These were the choices.

- **A command, and no part of the node.** It runs almost never, and a node that took damaged bytes from its peers would offer liars a costly search.
- **It writes to one folder.** An operator has only their own, and running nodes spread a good copy anyway.
- **Copies are found by content.** The index may have been rebuilt without the damaged record, and a lost sector takes the record's header with it.
- **A vote, and then a search.** A vote alone cannot decide between two copies, and loses where most have zeros.
- **Signatures are gathered singly.** Seals differ in their signers and rounds, so their bytes do not line up.

**A wrong guess.** We first took the place of the seal from single copies, by decoding them or by their count of signatures. That failed 10 of the 90 cases of `TestCopiesThatAreDamagedInDifferentPlacesAreMended`, all with two copies that had each lost a quarter of the record. Decoding the voted bytes as well mends all 90.

**On real processes.** `TestMendRebuildsRecordsThatAreDamagedOnEveryNode` spoils 32 other bytes of a block and of a manifest on each of eight nodes. The command mends one folder, all nodes recover from it, every trade is read and saving goes on.

**Not done.** A bit that is flipped alike in every copy is not searched for, although the prototype did that. Columns differ from seat to seat and are not mended. The time on a large history was not measured: the command reads the blocks and manifests at least twice.

# A bounded disk: volumes and archives

## The problem

Each of 600 nodes kept every trade: about 250 bytes of each at the peak, and 2,600 when the ledger is quiet and a block has four.
That is 73 times the data, 432 GB a node for a day at the peak, and all disks fill on the same day.

## Options

| Option | Why not |
|---|---|
| Move the log's segments as they are | Nodes' logs differ in layout, so nothing is shared. A segment's checksums are no signatures: in a probe, a reader's tag was changed, the CRC recomputed, and the store served it. Whoever hosted 22 seats' segments could have opened any trade. |
| Put a hash of the history into headers | It changes blocks and the engine. Volumes that every node computes alike need neither. |
| Volumes, checked against a local catalogue | Chosen. |

## Decisions, and what each cost

**Every node reads a volume back in full.** The plan had siblings compare the bucket's SHA-256 instead. That believes the bucket just where a mistake destroys
data. Reading back costs each node 250 bytes a trade on the operator's own network, and it needs no feature of the store but versions.

**The reading back comes just before the drop,** and not five minutes after the put. A volume may wait a round for its drop, and the bucket may be emptied meanwhile.

**A file is never written to the node's disk.** The common file is computed once into a hash as blocks come. The one sibling that puts it computes it again into the
request. A spool file would have been simpler, but a node whose disk is nearly full is the one that most needs to drop.

**Packing follows the tip,** so its cost is even, and the blocks are still in the page cache. It takes 1.0 µs a trade at the peak and 4.4 µs when quiet (`make measure-archive`, with a load average
over 200 on 32 cores). The one burst is the sort of the IDs, which each node delays by up to 30 s, by its key. Reading back is delayed likewise by up to five minutes after a handover.

**A batch is packed only where it is first listed.** The plan had every listed manifest. A lying proposer can replay 64 full certificates in a block, which would have put 13 MB into every archive each time.

**All closing blocks stay in the index,** and not only the three that prove the sitting committee. A vote on an anchor reads every closing header since the last anchor, and
a new member walks them, so both would have waited for an archive. They cost 25 KB an epoch.

**The base holds a snapshot.** Otherwise damage to the last two snapshots would send a start back to genesis, through blocks that are gone. The snapshot is not in the common
file, because its encoding may differ between builds, and the common file must not.

**Turns.** The sibling of rank r puts a missing file after log₂(r + 1) half-waits. With equal steps, a node whose 59 siblings are down, or name no archive, would wait an hour for a file.
In simulation eight siblings made exactly one put for each file.

**Copies are tried largest first,** and then oldest first. By age alone, a bad sibling could put thousands of one-byte versions ahead of the true one.

**The gateway has second queues for old history.** This was not in the plan. Dealers gave cold reads their own slots, but the gateway's window for reads closes when its oldest query is
slow. With 100 reads waiting for hung archives, a recent read was turned away in both of two runs (`TestReadsThatWaitForArchivesHoldUpNoRecentOne` without the change).

**A refill uses the requests that exist:** blocks, manifests and columns, packed again and checked against the catalogue. Copying pages from another node would take fewer requests, but it
needs a new method, and both nodes to have the same `volume_trades`.

**`fewest_seats` is a sample.** No node sees another operator's archive, and a count that dealers report could be a lie. A dealer asks all seats for one old column, and checks what comes.

## Joining from a snapshot

A replay of five quiet years takes nine days of a core, by arithmetic. So an empty node begins at a volume's end.

**Dealers compute a snapshot when they are asked,** from the epoch's snapshot and the blocks with notes, and keep the last eight. The plan had every node write one at each volume's
end. That is 150 KB every 52 s on 600 disks for an event that is rare.

**The offer is the latest volume before the previous epoch,** and not the dealer's own base, which depends on its settings and its archive's health. The joined node is then like any other that has dropped
all it may, and no rule needs a second case.

**The batches' first heights are fetched too,** so requests for old manifests and columns need no height, and no format changed. They cost 0.3 bytes a trade at the peak, and 13 when quiet.

**A closing block's header comes from the volume,** and only its seal from a node. Checking the seals alone would have saved a page for each epoch, but a thief of an old committee's keys could then plant another header.

**A join does not resume.** The base is written first, since the store's ordinary rebuild of an index does the work, and a file marks the store as unfinished. A start that finds that discards
everything. Resuming would need the node's own archive, which a new operator does not have, or the dealers again.

**A quorum need not attest the tip** if the node's watermark is no later. With 42 dealers wiped at once no quorum can, and all 42 would replay.

**A new node cannot borrow a sibling's mark.** The plan allowed that. Copying `KEY.mark.volumes` within a pool has that effect, but nothing tests it or tells operators to.

## Figures

Generated history: real blocks for 64 seats and 2 KB trades, repeated with new IDs, in volumes of 3,996 trades, with an epoch every ten volumes. One run, since sizes do not vary.

| | Peak: 6 batches of 333 a block | Quiet: 1 batch of 4 |
|---|---|---|
| Volumes | 100 to 1,000 | 20 to 100 |
| A node's growth, compacted | 24.5 bytes a trade | 37.7 |
| The same, as Pebble left it | 26.0 | 37.7 |
| Ten operators' archives | 9,097 bytes, or 4.44 times the data | 32,675, or 16 times |

The archives' sum is the files' sizes times ten for the common file and the seals, and times 73 for a seat's, since nine pools span two operators.

The rest was run once each, on nine cores that others shared, with the machine's load average given.

| Run | Result | Load |
|---|---|---|
| A wiped dealer of four, beside a liar, after 1,001 volumes of one trade each in folders (`make measure-archive`) | It voted in 2.3, 1.7 and 1.9 s | 65 to 115 |
| 16 dealers and one Versity Gateway: the first read of a trade in each of 100 dropped volumes of 64 trades, by the SDK | p50 101 ms, p99 355 ms. Of 2,571 puts, 3 repeated a sibling's | 250 |
| `blackout` at 0.04, with 64 dealers, 80 nodes, ten operators, volumes of 512 and rounds of 30 s, before snapshots | Passed. 22,477 acknowledged columns were read from the archives, which held 9,814 bytes a trade | up to 630 |
| `siege` at 0.01, likewise | **Failed:** 20,344 of 23,105 were saved. No promise of safety was broken. It took 40 ms of CPU for a trade, or eight cores, and the workload is meant for 16 free ones. The same build without archives failed too, with 19,636 saved when its load ended, at a load of 200 to 330. So this says nothing about archives, and [later runs](archives-under-faults.md) tried again | 200 to 630 |

## What went wrong

**Listing was the bottleneck.** With 64 nodes on one Versity Gateway, the best node dropped 58 volumes in three minutes, and reads had a p99 of 3.5 s. A thousand volumes' files shared
a prefix, and that server lists a prefix by reading its folder. Each file now has its own. Nodes also listed ten times a wait while nothing could have changed, and a reading back expired after two
waits, which in a trial is 6 s, so slow rounds did their work again. The three changes were made together, and were not timed apart. The run with 16 dealers came after them. One with 64 did not get
through its saves, at a load average of 430.

**A rebuild of the index synced a table for each volume.** On a disk with slow syncs, joining after 227 small volumes took over 50 s. Small volumes now share a table.

## What is left

- Nothing of the sitting or the previous epoch is dropped, so a round of a year bounds nothing.
- The IDs of all trades stay in the index. Dropping them needs dealers to refuse old births, which changes what members see.
- The main number was not measured with archives on. [A later entry](cost-of-archives.md) has that, and changes the pacing and the refill.
- A joining node fetches every ID, so the time to join still grows with the trades.
- The catalogue is in memory, at 150 bytes a volume: 90 MB for a year at the peak.

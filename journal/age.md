# Old ledgers, and what grew with age

An independent review of 55a26c1 noted that no test used an old ledger, and that three of its findings needed one. This entry is about making one quickly, and about nodes.
[committee-proofs](committee-proofs.md) is about members and gateways. All runs were on a machine that other work kept overloaded, so times are rough and bytes are exact.

## Making an old ledger

| Option | Cost | Verdict |
|---|---|---|
| Run the cluster with short rounds | 1.5 s a handover at first, and 0.75 s with shorter blocks | Right for finding leaks, and too slow for every change. |
| Real handovers with no network or engine, written to the nodes' disks | 11 ms an epoch at 4 dealers, so 32 s for 3,000 | `aging.Age` (7fd82f3). A node with an empty disk then fetched and checked all 3,000, and was audited, in 17 s. |
| Closing blocks alone, linked by hash and signed on demand | 5.5 s for 175,000 epochs at 64 dealers (0fbee24) | Given up when closing blocks gained a certificate: linking them would take 22 proofs for each epoch in advance. |
| The same, not linked | 2 s for any age, nearly all of it three real handovers | `ledgertest.Old` (7fe95a8). Any epoch can be proven, but no node can walk through it. |

`Age` calls each round by decree. Letting rounds fall due by back-dated blocks works only for a ledger that has never run, and the more useful test saves trades first, ages the ledger, and reads them again.

## A start read the whole of a quiet ledger

The store made a checkpoint after 128 MiB or 2^18 trades, and a start reads from the last but one. A test already showed that this is bounded. But on a quiet ledger the bound is thousands of epochs away.

| Epochs, at 4 dealers | 10 | 100 | 1,000 | 2,000 | 3,000 |
|---|---|---|---|---|---|
| Read by a start, before 3ecd5bf | 0.3 MB | 2.5 MB | 25 MB | 49 MB | 75 MB |
| Its time | | 34 ms | 175 ms | 281 ms | 514 ms |

- We first had the node ask for a checkpoint ten seconds after each handover. On aged disks a start then read 18 to 37 KB at every age. But it needed a goroutine and a method, and made the state of every test's disk depend on timing.
- Instead a closing block now counts as an eighth of the work between two checkpoints. That is three lines, and a start reads at most 16 epochs, which is 0.3 to 0.5 MB here.
- Pebble's manifest gains an entry at each checkpoint, and is read whole at a start. It is now rewritten at 32 KB, not at 128 MB. The store's fault tests also pass when it is rewritten as often as Pebble will.

This had a price: each checkpoint added one table to the index, however few its IDs. [The last section](#small-tables-of-ids) has the cure.

## A thousand handovers

[The figures](#a-thousand-handovers) are of `make test-flat`. We found no leak in a node: two fine heap profiles, 154 handovers apart, differed by 7 KB. Its heap rises at first, while the store's cache and the cache of decoded keys fill.

Before members and gateways were bounded (ec68013), the same test showed both growing. From 250 to 750 handovers the member's checkpoint went from 387 KB to 1,159 KB, its heap from 4.9 to 6.3 MB, and the gateway's from 7.9 to 9.1 MB.

**The first way of measuring was wrong.** A full run at ec68013 failed, with a node's heap 14% larger after 1,000 handovers than after 250, and we suspected the store's cache. The test forced a collection by asking for a heap profile, and then read the heap's size from the metrics.
That included the garbage of writing the profile, which grows with the number of stacks that the process has ever sampled. One node gave 12.7 MB that way, and 8.3 MB by the size that the profile itself records before it is written. The test now uses that, with the same limit of 10%.

**The reading at a restart varies,** between 324 and 510 KB in that run. Counted file by file after about 800 handovers, a start read 395 KB of log and 51 KB of index tables before it returned. The replay had set off a checkpoint, whose compaction went on to read 295 KB more in the background.
The test's figure catches a varying part of that. The compaction grows by about 440 bytes an epoch, and the node does not wait for it.

The change of measure was checked by a model that had not made it, by reading. The limit is still a tenth, now of a smaller base, and Go records that size straight after the collection, so any live leak is in it. It is as strict.

## Small tables of IDs

At 9918951 a node's open files rose from 27 to 41 between 250 and 1,000 handovers, and `make test-flat` failed. Pebble merges only tables that overlap, and tables of IDs follow each other in the order of birth.
So a quiet ledger gained up to 4,400 tiny tables a year, and kept up to 64 of them open. Only the chosen option was built; the others were judged by reading.

| Option | Verdict |
|---|---|
| Write a few IDs through the memtable | Its table would span all older IDs, and compacting it could rewrite them all. |
| Keep a few IDs in the checkpoint | A second place to look, a new format, and more to read at a start. |
| Replace the small tables with one, by Pebble's `IngestAndExcise` | Excising ignores readers' sequence numbers, so a look-up at that moment might miss a saved ID. |
| Compact the range by hand | One ID with a false birth would make a checkpoint wait for the whole history to be rewritten. |
| Repeat the previous table's last entry in the next small table | **Chosen.** The tables overlap, and Pebble merges them in the background. Nothing is ever deleted by us, and no format changes. |

Repeating the last entry, not the first, means that a false birth widens only one more table. Linking stops at 2^14 IDs, so a busy ledger pays nothing. That limit [went later](bugs/46-index-tables-grow.md).
A restart forgets the link, which costs one table. In `TestAQuietLedgerLeavesFewTablesOfIDs`, 200 checkpoints left 200 tables before, and at most 3 now.

`make test-flat` then passed unchanged, with 22 open files throughout. A first run was stopped after 95 handovers, since other work had saturated the disk, and the second kept its files in memory.
The reading at a restart came close to its limit of 698 KB, with 671 KB after 750 handovers, though only the last figure is judged.

**Tables still grow with trades.** At 20,000 trades a second a checkpoint adds a table at least every 13 s, which by arithmetic is 2.4 million in a year of unbroken peak. At most 64 are open, but Pebble holds a record of each in memory
and reads them all at a start. This is not measured, and `make test-flat` is too quiet to see it. It ends only when old history, with its IDs, can be dropped.

## The tests of disks after this change

The first run failed while other work saturated the disk: eight clusters took over a minute for their first block. The second, in memory, failed in the four trials of `TestABitInEveryFile` that run under load.
The store was not the cause. The test wanted every standby level with a busy ledger at one instant, and since aa192cd standbys [follow in steps of a second](../docs/spec/fetching.md). They were up to five trades behind.
Under load a standby must now hold every trade that was confirmed a second earlier. Dealers must still be level, and so must standbys once the load stops, as it does at the end of each trial.

## A thousand handovers

These figures are of version 1. From `make test-flat`: five nodes for four seats and a gateway, with a trade saved and read in each handover. Heaps are live bytes, at rest. The first 250 handovers fill the caches, and the test allows a tenth more after that.

| Handovers | 250 | 500 | 750 | 1,000 |
|---|---|---|---|---|
| A node's files, history aside | 17 | 17 | 17 | 17 |
| A node's goroutines | 89 | 89 | 90 | 89 |
| A node's heap, KB | 7,763 | 7,773 | 7,806 | 7,851 |
| A node's open files | 22 | 22 | 22 | 22 |
| A node's open files and sockets | 57 | 57 | 57 | 57 |
| A node's reading at a restart, KB | 402 | 569 | 671 | 316 |
| A node's restart | 15 ms | 11 ms | 15 ms | 12 ms |
| A gateway's heap, KB | 6,722 | 6,837 | 6,932 | 7,037 |
| A gateway's open files and sockets | 29 | 29 | 29 | 29 |
| A member's checkpoint, bytes | 2,996 | 2,996 | 2,996 | 2,996 |
| A member's heap, KB | 3,883 | 3,959 | 4,010 | 4,017 |

The nodes' files were in memory for this run, so a restart from a disk takes longer. The reading at a restart rises and falls with the store's checkpoints and compactions, and the test allows it 256 KB more than a tenth.
The gateway's row is from before [bug 68](bugs/68-gateway-heap.md) was fixed. Its heap now stays between 6,680 and 6,890 KB from handover 250 to 1,000. On a busy ledger [the index grows with the trades](../docs/spec/storage.md#the-index), which this run is too quiet to show.

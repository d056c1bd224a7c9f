# What salvage knows, and whose word a new ledger takes

Independent testers, who were models, found most of bugs [1500](bugs/1500-salvage-ignored-spare-columns.md) to [1517](bugs/1517-books-cut-short-by-to-billed-as-whole.md), in salvage and in the founding of the next ledger. They have three main causes.

## Salvage was a second, poorer dealer

It had been written from the picture of a node at rest, whose history has everything. A dealer that is stopped at an ordinary instant has more in two other places: the columns of absent pools in `spares`, and the last block in its signing record.
With one of four dealers down, salvage gave 1 of 11 trades. The drill had hidden this, because it waited until every survivor was up to date.

| Option | Verdict |
|---|---|
| Start real nodes on the folders, and settle from them | It is the same code by construction. But a node needs its key and its shares, which are what is lost, and it writes to its folder. |
| Copy the dealer's logic into salvage | That is how the two came apart. |
| Read each place through the dealer's own reader (chosen) | `store.Store` and `spares.Store` open on an overlay, and `node.LockedBlock` serves both. Salvage keeps only the loop over sources. |

A locked block was first a source like any other, asked at every height. That reads every signing record once for each receipt, and the guide asks for a receipt from every member. It is now asked only when no folder has the next block. A receipt of another block still shows a fork, when its position is reached.

The seeded test builds folders as the rules of the cover leave them, after random absences and write-offs, with or without the last seal. It is a model of a dealer's disk, and runs no dealer, so a third place would escape it.
The rule was therefore also tried on real processes. Seven dealers, three of them 50 ms away, were killed and restarted at random under load, and then all at once. Each of the 35 sets of three folders had to give every trade that had a receipt.
In three runs, with 328 such trades, all 105 sets did. With release 0.4.0, 25 of 35 sets failed in one run.

**A missing block** was first left to end the run, for fear that retired keys could fill the gap. They gain nothing by it: the first block after the gap must be sealed by the committee from before the gap, and all its copies must agree, which is what any other block is held to.
So a gap within an epoch now costs only its own trades, which the operator must give up by name. A decree in the gap is lost with it, but the nodes' snapshots keep its boxes and write-offs, which we at first overlooked ([1522](bugs/1522-salvage-missed-an-audit-key-in-a-snapshot.md)).
Blocks with no trades are passed without being named, and salvage says how many. The drill had expected folders without their archives to fail at block 1. They now fail at the first gap that has trades, still before position 1, because nodes keep every closing block.
A gap that takes the block which closes an epoch still ends the run ([1520](bugs/1520-salvage-stops-at-a-missing-closing-block.md)).

## Salvaged books went past the office's checks

An office and its client ask the ledger who the members are and what was written off. Salvage now writes both into one more table, together with the history's end. It is outside the office's schema, so an office's migrations need not know of it.

For a read-only medium, the obvious fix is to open SQLite as immutable. That serves only books of the present schema, and kept books are by nature old: the next schema would need a migration, and so a copy, all the same. So there is one way, a private copy, and it is taken only if the file cannot be written to.

## A new ledger took the assembler's word

Genesis names the old roster by a digest, and the old ledger's end by a time. Both were printed for people to compare with nothing.

| Where to check | Verdict |
|---|---|
| In `sign`, always | It guards the roster, but the ledger is running by then, and the end is already fixed. It is offered, for a holder who was not at the founding. One who was is held to the terms that it checked ([1528](bugs/1528-terms-could-be-swapped-after-a-holders-check.md)). |
| Put the old genesis into the proposal, and verify the roster's signatures | It stops a forged roster, but not a true one that is stale. |
| In `genesis check --terms`, always (chosen) | Every operator and holder runs it before it agrees, and one honest operator that withholds its reveal stops the founding. |

For the end, the latest receipt was considered. It is only a lower bound for one member, and another member's order may be later. A party's own time covers all of them.

Retired keys must fit a roster that 0.4.0 and both clients accept, in which a name has one card at a time and roster 1 has only one period in which to retire a card.

| Option | Verdict |
|---|---|
| A new list of barred keys | It is a new format, which members of 0.4.0 could not read. |
| Retired cards under their names, with the present card admitted by roster 1 | It fits only one retired card for each name, and makes the client look for old orders under a key that never held here. |
| Retired cards under spare names (chosen) | The rule that no key is admitted twice does the rest. A removed member's last card keeps its name, so holders are still warned of a name that returns. |

One trap was that `Holder` reads "under roster 0" as "on the first roster", and so let a card that roster 1 retires hold before it. Both clients now count from 1.

## Two changes to the audit key that were not made

**`dev start` could set an audit key on a cluster that it upgrades.** The first committee under a key also deposits, and from then on the keys of a third of the seats' operators open every earlier trade, for ever. `sign` tells each holder so before it signs, and a command that only restarts a cluster should not decide it.
It would also gain nothing there: that cluster's folder holds every dealer's share beside the place where the audit key would lie. And the runbook's steps, which people rehearse on such a cluster, begin from a ledger that has no key.

**A grant for a closed range could carry only that range's keys.** Every node checks that a decree has exactly the boxes of `BoxesDue`, so that would be a new version of the protocol. Holders could leave boxes empty instead, but a later `set-audit-key` fills one for every grant.
Holders also sign offline, and know a key's epochs but not its positions. A wrong guess would leave a grant unable to read its own range, and an empty box for every grant makes settlement take the key for lost. What it would guard against also takes 22 dealers.

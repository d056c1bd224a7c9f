# Sites are known

## The problem

Saving takes 43 of 64 dealers. A site that holds 22 seats stops the ledger when it is lost, and a standby at the same site is no cure. The runbook said to
keep each site within 21 pools, but nothing knew of sites, so nobody could check that. Founding even worked against it: it packed pools by operator, in the order of the nodes' names.

We laid out 600 nodes of ten operators, each of which has nodes at all of four equal sites. The figures are the most seats that each site can win.

| Packing | Seats of each site |
|---|---|
| By operator, with names that are unrelated to sites, as before | 64, 64, 64, 64 |
| By operator, with each operator's nodes in the order of their sites | 22, 22, 22, 22 |
| By site, and within a site by operator (kept) | 16, 16, 16, 16 |

So even the best order of names was one seat over the limit. `TestPoolsStayWithinASite` prints the last two rows for six layouts. Packing 600 nodes takes 5 ms.

## Where the site is kept

| Option | Why it lost or won |
|---|---|
| A field of `Node` | Every committee encodes its nodes, and members and receipts hash them. A node that moved would need a renewal of keys, and every client a new decoder. |
| Each node says its site when asked for its status | It needs no decree. But a lost site says nothing, and that is when one wants to know. A refusal at `add-node` would depend on who answers. |
| A file beside genesis | Each party has its own copy, and nothing says which is current. |
| A list of keys and sites in the registry (kept) | It is proven by every header, through the pools' digest. Members fetch the registry without its pools, so they get no more bytes. |

The list is an extension that takes no bytes when it is empty. So an older genesis keeps its ID, and older blocks and snapshots keep their digests. A decree may carry sites only from version 4, since builds
of version 2 could not decode it. It costs 36 bytes and the name for each process, which is 25 KB for 600 nodes with names of six letters.

Only the operator signs a site. The node signs the rest of its entry, but with its first key, which it has destroyed by the time that an older ledger adds sites.

Gateways have sites too. Without that, `status` would call a ledger safe whose gateways all stand in one room.

## The limit is in the tools, and not in the blocks

The limit on an operator's seats guards secrecy, so dealers enforce it. The limit on a site's guards only time, and a cooperative with three sites must still be able to run. Older ledgers would mostly fail it,
as the first row above shows, and must be able to record that truth. So `set-site` only warns, and `add-node` refuses only a change that gives a crowded site more seats.

## Pools stay even

A site with half the nodes could be held to 21 seats by making its pools larger and the others smaller. We did not do that, because small pools are cheap to capture. The figures are from `draw.Risk`, for 600 nodes of which 60 are bad,
and a draw every 15 minutes.

| Nodes at each site | Pools | The chance of a bad committee in a year |
|---|---|---|
| 150 each | 9 or 10 nodes | 0.004 |
| 300, 100, 100, 100 | 21 of about 14, and 43 of about 7 | 0.12 |
| 289, 289, 11, 11 | 42 of about 14, and 22 of one node | 1, and 22 bad nodes are enough |

A default must not give up secrecy to gain time. Such layouts are refused, and the error says how many nodes a site may have.

## What it costs: operators are in more pools

An operator with nodes at four sites is in at least four pools. These are the most pools that any operator is in, when each has nodes at all four sites.

| Operators | By operator | By site, best fit | By site, the better of best fit and end to end (kept) |
|---|---|---|---|
| 4 | 18 | 20 | 20 |
| 5 | 14 | 16 | 16 |
| 8 | 9 | 8 | 8 |
| 10 | 8 | 12 | 12 |
| 20 | 4 | 16 | 8 |

Our first form used the old best fit within each site. That leaves the scraps of all pools to the last few operators, at every site the same ones, which we had not foreseen. The limit of 21 still holds, and `Risk` assumes that the attacker picks the worst places anyway.
If packing by site would put an operator over its limit, or crowd a site more, founding packs by operator. The packing is a heuristic, and close to either limit a layout by hand may pass where it fails.

## Names

Folding case and Unicode would have needed a table of confusable characters in two languages. Sites take the plain names that operators and nodes have, so all of that is refused outright. What is left within ASCII is marks, leading zeros, and `0o`, `1li`, `rn` and `vv`.
Names that differ only so are refused by the tools. That also refuses the honest pair `dc-1-1` and `dc-11`, which costs a renaming. We did not use an edit distance, since `oslo-1` and `oslo-2` are the most usual honest pair. A true misspelling therefore passes, and the commands print every new name.

## Status keeps its columns

Our first form gave the table of processes a column for the site. The runbook's own test reads that table by column numbers, as operators' scripts will, so it would have broken on the day that sites were named. The sites have lines of their own, and JSON has each process's.

## Left open

- The registry forgets the site of a retired dealer, which may sit until the round ends. `status` then says `unknown`.
- A holder who signs offline has no registry, so sees each newcomer's site, but not whether the proposer accepted a crowded one.
- No decree moves a node to another pool, so an older ledger mends its layout by moving or retiring nodes.
- There is no metric or alert for a site's loss.

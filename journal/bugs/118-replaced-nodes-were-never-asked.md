# 118. A replaced node that was brought back was never asked for its columns

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes.

**How it showed.** With 4 seats and 8 nodes, two standbys were replaced and stopped, and a batch then rotted on all the others. The runbook says to bring such nodes back. They caught up and said `standby, ready`, but after 150 s every node still said `0 good columns found`, and the trade could not be read. The runbook's next step is the write-off, which cannot be undone.

**Cause.** A search asked the dealers and the registry's present pools. A replaced node is in neither, and its address was kept nowhere.

**Fix.** The table of node keys, which has an entry for every node that was ever listed, now keeps the address too. A search for a column, a damaged block or a sealed block's manifest has a last tier, of the replaced nodes and the seeds. The seeds serve for a replaced node that cannot have its old address. That tier is asked only after every listed node, and never for a proposed block. Its answers prove themselves or are refused. A replaced node stays a stranger, and does not become a source for catching up by sending a block.

**Tests.** Without the last tier, `TestHistoryIsFetchedFromReplacedNodesAsALastResort` fails at the block. It has a replaced node that forges every answer, one at a new address, and a state that has been through a snapshot. The tester's case now ends with the trade read.

**Cost.** A snapshot grows by one address for each node. A search that fails anyway dials each old address, and one that stalls makes it last up to 10 s, as a stalling standby does.

**Attempts to break it.** An independent tester found no break on real processes with 4 seats. In each of 8 runs, a batch that had rotted on every listed node could not be read until two replaced nodes came back, and was then read within 5 s.
Among the runs were a dealer that was dead before it was replaced, and nodes whose heirs had their addresses and which were named as seeds. Others had an address that two replaced nodes had used, nodes without key files, rotten manifests, and a return after the write-off.
With three old addresses stalling and one sending noise, 46 kills, wipes, pauses and rounds under load lost none of 680 trades, and saving resumed within 2 s each time.
The search for a damaged block was not shown on its own, because the nodes mended their blocks before the replaced ones came back. No replaced node that speaks the protocol and lies was tried.

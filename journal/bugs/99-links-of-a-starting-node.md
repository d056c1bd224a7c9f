# 99. A starting node took any number of links

**Status: fixed.**

**Found by.** An independent review of the fix of [bug 22](22-stranger-as-gateway.md).

**How it showed.** The review of [bug 22](22-stranger-as-gateway.md) found it by reading, and then showed it on real links. A stranger that stated a new ID on each link kept them all open at a node that was still starting. A start can take long, as when the index is rebuilt, and the node needs open files for it. No real node was brought down this way.

**Cause.** Until a node has read its ledger, it sorts links by the ID that each states, and allowed eight for each ID. Nothing limited the number of IDs.

**Fix.** A starting node keeps 1,024 such links, and past that closes the oldest of the address that has most.

**Tests.** Without the fix, `TestAStartingNodeKeepsOnlySoManyLinks` printed `the starting node keeps 1056 links`, which was all that it had opened.

**Cost.** An honest peer may have to dial a starting node again.

**Attempts to break it.** A second reader found no way round the bound, by reading. The honest peers of a large ledger can exceed it, but lose links only while the node is starting, and dial again. The test passed 17 times of 17 under the race detector on a busy machine.

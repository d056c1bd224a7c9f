# 145. A node that won its seat while it was away rebuilt columns that its former dealer held

**Status: fixed.**

**Found by.** A run of the second fix of [bug 115](115-long-round-trips.md) on real processes, in which a handover passed while six standbys were down.

**How it showed.** Of four with that fix, two had been drawn. They rebuilt over 200 of their 437 columns and took in five times their backlog, where the other two copied every column. The pools had two nodes, and nobody lied.

**Cause.** A node copies from its seat's latest proven dealer, and from the standbys of the epoch that it has reached. While it is still in the old epoch, its former dealer is neither. In a larger pool another standby serves it, unless all of those lie or lack the column.

**Fix.** The dealer of the epoch that the node has reached is the last of the preferred sources.

**Tests.** `TestANodeThatWonItsSeatWhileAwayCopiesFromItsFormerDealer` failed without the fix.

**Cost.** A former dealer that is gone costs a wait, as any pool mate does.

**Attempts to break it.** None yet.

# 145. A node that won its seat while it was away rebuilt columns that its former dealer held

**Status: fixed.**

**Found by.** A run of the second fix of [bug 115](115-long-round-trips.md) on real processes, in which a handover passed while six standbys were down.

**How it showed.** Of four with that fix, two had been drawn. They rebuilt over 200 of their 437 columns and took in five times their backlog, where the other two copied every column. The pools had two nodes, and nobody lied.

**Cause.** A node copies from its seat's latest proven dealer, and from the standbys of the epoch that it has reached. While it is still in the old epoch, its former dealer is neither. In a larger pool another standby serves it, unless all of those lie or lack the column.

**Fix.** The dealer of the epoch that the node has reached is the last of the preferred sources.

**Tests.** `TestANodeThatWonItsSeatWhileAwayCopiesFromItsFormerDealer` failed without the fix.

**Cost.** A former dealer that is gone costs a wait, as any pool mate does.

**Attempts to break it.** An independent tester passed a handover while standbys were down, in pools of two on real processes, and had them return over a round trip of 600 ms. Two winners with the fix and an honest former dealer copied all of their 237 and 356 columns. Two winners without it rebuilt 64 and 65 of 237. With the fix, a winner whose former dealer was paused rebuilt 67 of 237, and one whose former dealer answered 700 ms late rebuilt 2 of 356, and took twice as long. All ended with no column missing. No older test changed, and the new one passed 100 times.

# 577. A read-only node was stocked with columns in its memory alone

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Wiped standbys started on full volumes. They were stocked with no column on disk, and `retire-node` of their pools' only holders was ordered.

**Cause.** The verdict did not know of the overlay on which such a node runs.

**Fix.** A read-only node is not stocked.

**Cost.** One whose disk does have everything is not ready either, until it has room. It serves reads as before.

**Tests.** `TestAWipedNodeOnAFullDiskIsNotReady`.

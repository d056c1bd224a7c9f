# 806. A read-only node could never rebuild a damaged index

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of d4cfc1f8, with a control.

**How it showed.** With a full disk and one flipped bit in its index, a node stopped 5 to 7 times in ten rounds of reads, and 134 to 168 of 320 reads failed.

**Cause.** The order to rebuild the index was written to the overlay, which ends with the process.

**Fix.** The node runs again on a new overlay that holds only that order. It does not reuse the old one, whose blocks the next run would take for durable. In the same script it then never stopped, and 16 of 320 reads failed, where a node with room fails 30. An index that outgrows the overlay, 1 GiB, still stops the node until it has room.

**Tests.** `TestAReadOnlyNodeRebuildsADamagedIndex` fails without the fix.

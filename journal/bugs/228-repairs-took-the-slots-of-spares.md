# 228. Repairs could take every slot that live batches need

**Status: fixed.**

**Found by.** Reading the code for what bounds [background work](../notice.md#background-work).

**How it showed.** With 1,000 requests for old columns at a stuck disk, 64 were read at once, and a spare that was in memory waited behind the rest.

**Cause.** Dealers, winners and gateways shared 64 slots for all reads of history. Those also serve the spares that an ack needs, and the manifests that a vote needs.

**Fix.** Their requests for columns and for pieces of snapshots have slots of their own, one for every two cores.

**Tests.** `TestRepairsLeaveRoomForALiveBatchsSpares`.

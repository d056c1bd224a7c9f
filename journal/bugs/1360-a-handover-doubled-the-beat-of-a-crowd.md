# 1360. A handover's pause doubled the beat of many gateways, and kept it so

**Status: fixed.**

**Found by.** Asking what could make [every stage of a batch take twice as long](../the-beat-at-a-handover.md#the-grids-twenty-seconds) on the grid, and then a model of twenty beats. That grid recorded no beats. On [the next](../the-grid-with-room.md#crest), the fixed beat stayed at 200 ms.

**Cause.** A ledger was crowded only while its blocks listed 14 batches for each of a gateway's own beats. After a pause they list fewer, so every gateway took its ordinary delay for a queue, and went to 400 ms.
The first to return to 200 ms then counted half as many batches in its beat, since the others were still at 400. So it found no crowd, and doubled its beat again.

**Fix.** A ledger counts as crowded for 10 s after it was last seen to be.

**Tests.** `TestAHandoverDoesNotStretchTheBeatOfACrowd`, `TestACrowdReturnsFromTheLongestBeat`.

# 1361. Blocks of notes alone held up trades by most of a beat

**Status: fixed.**

**Found by.** [Tracing a handover](../the-beat-at-a-handover.md#one-machine) with 64 dealers. A batch waited 300 to 400 ms for its block, where 110 is usual.

**Cause.** A dealer that had a note and no certificate called for a block at once. That block then counted as the last proposal, after which certificates wait for three quarters of a beat.

**Fix.** Only a block that lists a batch starts that wait. For 300 ms after it, notes wait for the next such block.

**Tests.** `TestAHandoversNotesShareTheBlocksOfTrades`, `TestNotesWaitALittleForTheNextBlockOfTrades`.

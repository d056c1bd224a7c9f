# 960. The abstention for a lost watermark does not reach into the next epoch

**Status: open.**

**Found by.** [The search of mounts](../searching-the-mounts.md), whose keeper is a model. The real keeper was only read, and nothing was run on real processes.

**How it showed.** A dealer voted at the first height of an epoch. It then lost its key folder, and its data folder went back to before the closing block. It took a reset, and caught up with dealers of the old committee that lacked that block.
Once it had the block, it could vote at that first height again. It takes all three of these:

- The watermark is lost.
- Neither folder's secrets show the new seat, as when they are old, or their volume was away when the seat was taken.
- A quorum of the old committee lacks the closing block, although the new one has begun to vote.

**Cause.** A lost watermark is confirmed for the epoch in which the node catches up. The next epoch's seat then looks new, so the node begins an empty record in both places.
The specification said that such a dealer signs nothing for two blocks, and that holds only within one epoch.

**Fix.** None. The threat model counts this dealer among the 21, since it lost its watermark after its offer. A winner could stay unsure for as long as the next block may close the epoch.
That changes who votes in a handover, and so needs a run of the storms, for which there was no time.

**Test.** `TestTheAbstentionForALostWatermarkReachesIntoTheNextEpoch` is expected to fail.

# 960. The abstention for a lost watermark does not reach into the next epoch

**Status: fixed.**

**Found by.** [The search of mounts](../searching-the-mounts.md), whose keeper is a model. It was later shown on whole nodes in simulated time, and never on real processes.

**How it showed.** A dealer voted in a new epoch. It then lost its watermark, and its secrets and data went back to before the closing block. It caught up with dealers of the old committee that lacked that block.
Once it had the block, it could vote again where it had voted. It takes all three of these:

- The watermark is lost.
- Neither folder's secrets show the new seat, as when they are old, or their volume was away when the seat was taken.
- A quorum of the old committee lacks the closing block, although the new one has begun to vote.

**Cause.** A lost watermark was confirmed as soon as the node had caught up. The next epoch's seat then looked new, so the node began an empty record in both places.
The proof that two blocks of abstaining are enough assumes that one committee decides both. This file's title is therefore too mild: the new committee may be any number of blocks ahead, and no longer abstention would do.

**Fix.** [A survey speaks only for the committee that it asked](../searching-the-mounts.md#a-survey-speaks-for-one-committee). The watermark stays unsure while the next block may have closed the epoch, and the node surveys the new committee if it did.

**Tests.** `TestTheAbstentionForALostWatermarkReachesIntoTheNextEpoch`, `TestASurveyBoundsOnlyTheEpochOfTheCommitteeThatItAsked`, and on whole nodes `TestAWinnerThatLostItsWatermarkDoesNotTakeTheOldCommitteesWordForTheNewEpoch`.

# 1701. Half an adjustment passed for billed

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it showed.** `deal adjust` was killed midway. The seller's inbox showed the halves that no bill counts exactly as it showed whole adjustments, and the command printed "billed for".

**Cause.** A member gets one half, and the office said nothing about the other.

**Fix.** Each item has `adjusted`, which `standingOf` computes as it does for a bill, and a half is `pending`. It comes again as `amended` once it is whole ([the design](../a-deals-standing.md)).

**Cost.** The party whose half is saved first gets each adjustment twice, with its proof.

**Test.** `TestWatchersGetTheAdjustmentThatIsBilled` and `TestHalfAnAdjustmentIsPendingUntilALaterItemHasItInForce`.

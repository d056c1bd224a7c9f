# 959. A dealer that took its seat without its key folder abstains once that is back

**Status: open.**

**Found by.** [The search of mounts](../searching-the-mounts.md), whose keeper is a model. It was not run on real processes.

**How it showed.** A winner had offered its keys, and stopped before the closing block. It started without its key's volume, and took its seat. With the volume back it abstained for two blocks.

**Cause.** Its secrets noted the seat, but the true watermark was away and did not. The next start finds a seat of which the watermark has no record, which counts as a lost one.

**Fix.** None. A watermark that was restored from the last epoch has the same bytes, so to trust it would trade this halt for a possible fork, as in [957](957-a-true-folder-from-the-last-epoch.md).
The node could instead put off noting its seat while its watermark is a stand-in. That changes the keeper, and was not built. It costs a halt only if more than f dealers abstain or are down, and the operator's consent ends it.

**A like halt.** If the data's volume arrives between the reading of the signing record and its rewriting, the true folder gets the abstention that was meant for the bare one.

**Test.** `TestADealerThatTookItsSeatWithoutItsKeyFolderVotesOnceThatIsBack` is expected to fail.

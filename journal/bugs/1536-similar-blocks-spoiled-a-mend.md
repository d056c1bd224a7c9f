# 1536. Similar blocks spoiled a mend

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Every node had single flipped bits in two blocks, and each byte was right in three copies of four. `sealed mend` failed in 2 to 7 attempts of 32.

**Cause.** A copy that has lost its beginning is found by sharing a third of its bytes with another. Small blocks of one epoch share more than that, so the copies of one voted on the other, and outnumbered it. No copy was ever tried as it was.

**Fix.** Copies are ranked by their likeness. Each is tried alone, and then the best two, three and so on, with a few guesses each. The long search runs on those that were found by a hash, on those up to the widest gap in likeness, and on all. A higher threshold would have lost the copies that are badly damaged. Manifests go the same way.

**Cost.** A record that cannot be mended takes up to four times as long to give up.

**Tests.** `TestBlocksThatAreAlikeDoNotSpoilEachOthersVote`.

# 216. An index that was ahead of its base gave wrong answers

**Status: fixed.**

**Found by.** A model that had not written the code, by reading it ([all attacks](../check-of-archives.md)). No release had the fault.

**How it showed.** With the files `base` from before a drop, and the index from after it, a store opened with no sign of damage. It said that block 42 had given out position 338, which was block 38's, and that the blocks in between had no entries. A dealer turns the second into `unknown_id`. A copy of a running node's folder can make such a pair, and so can a disk that loses synced writes.

**Cause.** A drop deletes keys from the index, and only the base said which.

**Fix.** The index notes the highest base that it has known, ahead of the deletions. A start with a lower base rebuilds it, and the blocks that are gone count as damage.

**Tests.** `TestFilesFromBeforeAndAfterADropGiveNoWrongAnswer` tries all 81 mixes of base, format, index and log, at three ages each.

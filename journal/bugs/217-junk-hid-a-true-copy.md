# 217. A bad sibling's junk hid a true copy for good

**Status: fixed.**

**Found by.** A model that had not written the code, by reading it ([all attacks](../check-of-archives.md)). No release had the fault.

**How it showed.** Behind 2,000 versions that were one byte larger, at 10 ms a request, no read ever reached the true file of seals. A seat's file is found in the same way, so one bad node could silence all of its operator's seats for a volume. Nobody may delete the junk.

**Cause.** Each read began again with the largest copy, and ran out of time at the same place.

**Fix.** A reader remembers where its search of a file ended, and goes on from there. The fifth read gets through, and later ones at once. A restart forgets the place.

**Tests.** `TestReadsGetPastMoreJunkThanOneOfThemCanTry`.

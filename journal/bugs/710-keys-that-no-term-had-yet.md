# 710. A disk that hung as a dealer took its seat kept that epoch's keys in memory

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes with a frozen file system. It tried 22 other points of hanging, which were clean.

**How it showed.** The vault share and the voting, delivery and storage keys were in memory 47 s after their epoch had closed, which breaks P12.

**Cause.** A term gets a copy of the keys, and first opens its key shares on the disk. Until that returned, no term had the copy, and so none erased it.

**Fix.** That step now needs no secret, and while it waits the keys are erased once their epoch is over. The test for that is the one by which terms end.

**Tests.** `TestKeysThatWaitForAHungDiskGoWithTheirEpoch` failed without the erasure.

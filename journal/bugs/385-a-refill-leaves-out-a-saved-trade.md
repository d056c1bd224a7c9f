# 385. A refill left out a saved trade, and the scrub called the file whole

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Beside a dealer that refused shares and one that was slow, some batches were first listed with no trade, and saved a block later. Two operators in turn lost those files and started first after a blackout. Each wrote files of 9 bytes. Five trades of eight could then not be read, with nothing written off.

**Cause.** `writtenOff` looked only at a batch's first entry, and took one that counts nothing for a write-off. The refill then forgave a failed fetch, and every later check forgave the gap. A bad sibling could have put such a file too.

**Fix.** `savedBy` finds every position that any entry gave the batch, through the index of trade IDs, which a node has even after a snapshot. A batch may be left out only if all of those are written off, its epoch has ended, and a quorum of seats have said what they have of it. Having caught up was the first condition, and a short cut of the network passed that. What cannot be found out excuses nothing. Files that earlier builds wrote so now fail the scrub, and are made again.

**Tests.** `TestARefillKeepsABatchThatALaterEntrySaved`, `TestASearchThatReachedNobodyWaivesNothing`, `TestTheScrubFindsAFileWithoutABatchThatALaterEntrySaved`.

**Cost.** One look-up for each trade of a batch that is left out.

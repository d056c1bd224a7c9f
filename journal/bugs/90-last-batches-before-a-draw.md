# 90. New dealers can lack the last batches before a draw

**Status: fixed in part.**

**Found by.** An independent study of reading from any 22 honest dealers, at 1724c7b, as it attacked its own design for [bug 89](89-dealers-that-were-away.md).

**How it showed.** A pool missed a batch, and its requests for columns went unanswered. Its standby was then drawn, got a vault share and voted. With only it and one other dealer of four in reach, which is a threshold, the trade could not be read. Nothing is lost: the other new dealers, or the last committee's, hold the columns.

**Cause.** A winner's offer vouches for every batch but those of the last 64 blocks. The new committee's first block shows that 43 of its dealers hold those, and up to 21 may still lack them. This is [bug 89](89-dealers-that-were-away.md) again.

**Fix.** The cover of bug 89 helps by luck: if an acknowledger of the batch keeps its seat and is in reach, the new dealer gets its column from that one's spares. A draw need leave none of them seated, and for that case no safe fix is known, and none was built. Any 22 new dealers may include only one of the 43 that voted first, so that one would have to hold the whole of those batches before its vote. That is about 0.7 GB for each dealer at the peak, and 21 silent winners could force the pause that it takes at every handover. This is an argument from cost, and no proof that a fix cannot exist.

A later attempt had winners offer only with every column up to the tip. The test failed just as before, since a winner that does not offer takes its seat all the same. [That case has a bound](../absent-nodes.md#what-no-design-can-do).

**Tests.** `TestANewDealerWhoseRepairsWereSlowServesTheLastTradeBeforeItsDraw` is expected to fail, with `2 honest dealers are in reach, and cannot serve a saved trade`. Its control is `TestANewDealerServesTheLastTradeBeforeItsDraw`. `TestANewDealerGetsItsColumnFromAnAcknowledgerThatStays` shows the part that the cover cures.

The first test used to take the dealer of seat 1 as the other one, whether or not that was new. With the cover it then passed in 7 runs of 12, exactly those in which that dealer had kept its seat. It now draws until both dealers are new, with the same assertion and limits.

**Cost.** None.

**Attempts to break it.** There is no fix to break. An independent review ran the test 12 times on a busy machine. Each run failed with this symptom, and the control passed. A later review checked the argument by reading, and found that it holds as one from cost. To have winners vouch for every batch would stop ordering while they do, and would leave a slow winner with no share, which is bug 91.

An independent checker found the changed test as strict. It has the same faults, waits and assertion. The old one met either of two cases by chance, and each now has a test, of which one must pass. The control no longer meets a dealer that stays, but that new test does, with slow repairs besides.

# 1544. A hung write of spares went unseen

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One dealer's folder `spares` had a volume of its own, which hung. The dealer acknowledged no batch that had spares, yet it was ready. `sealed may-stop` let another dealer go, and saving stopped.

**Cause.** An acknowledgement waits for the spares, but their write was not among those by which a node notices a hung disk.

**Fix.** It is now.

**Cost.** One entry in a map for each batch that has spares, while they are written.

**Tests.** `TestAHungWriteOfSparesCountsAsAHungDisk`.

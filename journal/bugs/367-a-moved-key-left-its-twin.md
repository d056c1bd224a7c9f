# 367. A moved key left a twin of the share behind

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading the guides.

**How it shows.** An operator moved `key` alone. The node wrote a new twin beside it, and nothing ever erased the old one.

**Cause.** The node did not know where its key had been.

**Fix.** The file `places` in the data folder notes that. The node shreds a twin at a former place once the present one has a good twin of that epoch, or the epoch is over. It leaves another node's files. If a key file still lies there, the node may be a copy, so it only blanks the twins of epochs that are over.

The first fix forgot a place that was empty or seemed another's. A tester so left twins on a volume that was mounted late, and after a move by copying.

It cannot help if the data folder is lost in the same move, or if the old place is on another machine. A bare mount point is [bug 502](502-a-share-in-a-bare-mount-point.md).

**Cost.** One small file, written when a path changes.

**Tests.** `TestAMovedKeyLeavesNoTwinAndItsFolderIsMarked`.

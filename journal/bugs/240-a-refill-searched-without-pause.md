# 240. Nodes searched without pause for files that nobody had

**Status: fixed.**

**Found by.** The promise check's scene `archives-away`, which [broke P19](../check-of-653d9eb.md#what-was-missed). No release had the fault.

**How it showed.** While every archive was away, the median save took 2 to 6 s in place of 0.1, for as long as that lasted.

**Cause.** A node that could not make a lost file again was meant to wait ever longer. That pause grew with its puts of the file, and it had made none. It was also each file's own. So a node went from file to file, with eight searches open, and each search asked every node.

**Fix.** A failure stops all of the node's searches, for a time that doubles up to `drop_wait_seconds`. Files that have failed go last. Seals and columns are not sought until their volume's common file is back. [The journal](../cost-of-archives.md) has the figures.

**Tests.** `TestANodeSearchesEverLessForWhatNobodyHas`, in which the old code made 18,676 searches where 40 are allowed.

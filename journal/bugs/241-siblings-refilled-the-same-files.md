# 241. A refill did its work many times over

**Status: fixed.**

**Found by.** Reading the code, after a lost bucket took [126 s](../check-on-separate-machines.md) to refill, and wiped nodes [180 s](../check-of-653d9eb.md#what-was-missed) to return. No release had the fault.

**Causes.**

- Siblings' turns ran from when a loss was noticed. In a long refill all turns had come, and all siblings made the same files in the same order.
- A node that owed a volume read its other files in full at every poll, until the last one came.
- A folder gave a new copy the version of the decayed one. A sibling that had found that false did not read it again, and made the file too.
- Every block, manifest and column took a request of its own.

**Fix.** Each sibling begins with its own files, and takes the rest by chance. An owed file is read once. A folder's new copy has a new version. Blocks come in runs, and columns in bundles. [The journal](../cost-of-archives.md) has the figures.

**Tests.** In that order: `TestSiblingsShareOutALongRefill`, `TestANodeThatOwesAFileReadsTheOthersOnce`, `TestOneSiblingReplacesADecayedFileInAFolder` and `TestARefillAsksInRunsAndBundlesBesideALiar`.

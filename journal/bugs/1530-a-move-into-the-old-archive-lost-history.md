# 1530. A move to an archive that depended on the old one lost history

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Three operators of four moved by the guide, to a subfolder of the old archive, or to a copy in which `cp -a` had kept a symbolic link. Both metrics came to 0. Once the old place was deleted, settlement gave none of 48 trades.

**Cause.** The token of [821](821-one-archive-under-two-names.md) shows only that two roots are one folder. Nothing compared the entries' names, or any file beneath them.

**Fix.** A node refuses to start if one entry is named inside the other. For every copy that it checks, it also asks the other archive whether clearing that out would destroy the copy. While one would, neither archive counts as proven, and nothing is dropped. See [places-that-keep-history](../places-that-keep-history.md).

**Cost.** With two folders, each check of a copy takes about 30 more calls of `stat`. With two buckets of one name and nested prefixes at different endpoints, it takes one more listing. A single archive pays nothing.

**What is left.** A node cannot see a bucket that is served from within the other archive's folder, or a second mount of a folder that lies two or more levels inside it and off the volumes' paths.

**Tests.** `TestOneArchiveMayNotBeNamedInsideTheOther`, `TestAFolderKnowsACopyThatWouldGoWithIt`, `TestABucketFindsACopyThatLiesWithinIt`, `TestAMoveToAnArchiveWhoseFilesLieInTheOldOneDoesNotEnd`.

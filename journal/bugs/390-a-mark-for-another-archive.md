# 390. Nodes with new, empty archives took seats

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Standbys restarted with `archives` naming an empty folder, and three were drawn. Once the others had stopped, the committee could not serve the oldest trade.

**Cause.** `KEY.mark.volumes` did not say which archive had been read back. Two places judged it, and one of them compared only the count.

**Fix.** Version 2 of that file has an entry for each archive, by its path, or its bucket, prefix and host. One function judges it. A file of version 1 still spares a node its debt, and is taken over for a sole archive, whose survey opens every file before the node is ready.

**Tests.** `TestAMarkVouchesOnlyForItsArchive`, `TestAMarkThatNamesNoArchiveIsTakenOver`, `TestAMarkOfVolumesFromVersion1Opens`.

**Cost.** An archive under a new path or host is read in full. So is any archive after going back to e4252846, which ignores the new file.

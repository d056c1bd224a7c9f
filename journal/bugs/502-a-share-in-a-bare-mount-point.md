# 502. A share that was written into a bare mount point stayed for good

**Status: fixed.**

**Found by.** An independent tester, a model, by reading. It was then shown on real processes, for either volume.

**How it showed.** A dealer started before one of its volumes was mounted, took the folder for wiped, and mended its copy of the share there. The volume then hid that file from every erasure.

**Cause.** Nothing told a bare mount point from an empty folder.

**Fix.** If a node's two folders are on different volumes, each notes the mount points of both. While one is not mounted the node writes no share there, and says so at its start. To refuse the start would break P29 for a node whose disk has died.

A tester then unmounted a key volume under a running node. It came back with a closed epoch's share, which stayed until the next handover, and the node key had gone into the mount point. Every mending now sweeps out retired epochs. The key file waits in memory for its volume, and no rekey is sent meanwhile.

A node that has never run with both mounted cannot know. Files that earlier builds left must be looked for by hand.

**Cost.** Until the volume is back, or the operator removes the note, the node has one copy of its secrets.

**Tests.** `TestNoSecretIsWrittenToABareMountPoint` and `TestAKeyVolumeThatComesBackIsBroughtUpToDate`.

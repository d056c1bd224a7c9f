# 224. Volumes were dropped into a bare mount point

**Status: fixed.**

**Found by.** The promise check, in its scene `archives-away`. No release had the fault.

**How it showed.** Every operator's folder vanished, as when a shared file system is not mounted. The nodes put new volumes in its place, read them back and dropped them. When the folders returned, those files were gone, and no seat could supply them.

**Cause.** A drop asked only whether the archive had the volume in hand, and not whether it was still the same archive.

**Fix.** Before a drop, one of a node's archives must list the first and the last volume that the node has dropped. An emptied archive passes once the other seats have refilled those two, which the mender does first. The copies that were read back must then still be listed, since the mount may have returned meanwhile.

That left the first drop open ([bug 225](225-first-drop-into-a-bare-mount-point.md)). If no seat can supply those two volumes, the node keeps everything from then on, and raises `SealedArchiveBacklog`.

**Tests.** `TestNothingIsDroppedIntoABareMountPoint`.

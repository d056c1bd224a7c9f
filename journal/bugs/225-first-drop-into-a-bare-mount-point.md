# 225. A node's first drop could go into a bare mount point

**Status: fixed.**

**Found by.** The fix of [bug 224](224-dropped-into-a-bare-mount-point.md), which admitted it. An independent tester reproduced it on real processes. No release had the fault.

**How it showed.** Four dealers began with their archives' folders not mounted, saved six trades, and dropped them after three handovers. Once the true folders were there, the first trade could not be read.

**Cause.** A node knew its archive only by the volumes that it had dropped. Nor would it help to remember the folder that it saw first, since that may be the bare one.

**Fix.** A node drops nothing into a folder that lacks the file `sealed-archive`, which only the operator makes. That holds for every drop, so a bare mount point no longer passes once the other seats have refilled it. `sealed dev up` and the lab label their own folders. A bucket needs no label, since no node makes one.

**Tests.** `TestAFirstDropWaitsForTheMount`.

**Cost.** One step in setting up a folder, and again after emptying it. Until then the node keeps its history, says why, and raises `SealedArchiveBacklog`.

**What is left.** Nodes still put files into a folder with no label, and refill it, so that a lost archive heals with nobody there. They now [stop short](../proof-of-archives.md#wrong-guesses) of filling the disk under a mount point.

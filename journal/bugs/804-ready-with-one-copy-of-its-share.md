# 804. A dealer whose key volume had died was ready with one copy of its share

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of d4cfc1f8, with a control.

**How it showed.** Its operator reset it in the folder that was left. A handover later its data folder was wiped, and it could not vote, because no twin lay beside its key.

**Cause.** The node accepted that folder for the key, but went on treating it as a bare mount point for the twins. By reading, it also missed a bind mount from the same device, and would have hidden a twin beneath one.

**Fix.** Taking a reset from that folder makes it the key's folder for good. A key file alone does not, since it may be a stale one that was left beneath the mount. `sealed_node_volume_away` shows a node that keeps one copy, and mount points are now asked of the kernel.

**Tests.** `TestAResetInABareMountPointBringsBackTheSecondCopy` fails without the fix. `TestAMountPointIsKnownWithoutComparingDevices` tries the question to the kernel.

# 955. A stand-in for the watermark took the votes of a running dealer

**Status: fixed.**

**Found by.** An independent tester, a model, who read the fix of [925](925-late-mounts-forked-the-order.md) and then ran it on real processes.

**How it showed.** Two dealers of four each started once without their key volumes, and once without their data volumes. Later, with both mounted, their key volumes were detached while they ran.
They sealed a trade with a third dealer, and all were killed. They then started without their data volumes, beside the fourth dealer, and sealed another trade. Both receipts had position 7, in the one run.

**Cause.** A node whose key volume has gone keeps to its open watermark, but it did so only if it found no file beneath the mount point. The earlier start had left one there.
The node took that for a restored backup, wrote over it, and recorded its votes there. So the true watermark went back in time.

A second stand-in was found by reading. Earlier builds confirmed the watermark that they began beside no key, and a later start on that folder trusted it unless the node knew of the mount.
That takes a mistyped `key`, or both volumes late. A whole node in a test trusted it. On real processes with both volumes late it cast no vote, but only because the bare data folder held no keys.

**Fix.** While the key's volume is known to be away, the node keeps to the open file, whatever lies beneath. And a watermark with no key beside it is made unsure if it knows nothing of the last seat that the node's secrets show.

**What is left.** A stand-in that an earlier build confirmed is still trusted in the epoch in which that build last ran on it, if the node does not know of the mount.

**Tests.** `TestAVolumeThatLeavesARunningNodeUncoversAStandInThatGetsNoVote`, `TestADealerSignsNothingBesideAStandInThatAnEarlierBuildConfirmed`.

# 34. A test of power failures once locked an honest node out

**Status: fixed.**

**Found by.** An independent reviewer who merged the trial fixes of nine reviews of 1724c7b, and ran the tests on them.

**How it showed.** `TestPowerFailsAtEveryWriteOfARekey/on_all/2` once ended with an honest node that was locked out.

**Cause.** The test's rig, and not the node. A node whose power is cut runs on, unheard, on a disk that is thrown away. But CometBFT writes its log to the real file system, which the next run did inherit. If it was that node's turn, it proposed a block with a rekey whose key had reached only the discarded disk. The next run replayed the proposal, the others sealed it, and the ledger listed a key that nobody held. A real node syncs a key before it posts the rekey, and writes nothing once its power has failed. This cause gives the same symptom at will. The one original failure left too little to prove that it had no other.

**Fix.** The rig copies the engine's logs when it cuts the power, and puts them back when the old run has stopped. The test itself is unchanged.

**Tests.** `TestNothingDoneWithoutPowerReachesTheNextRun` holds a node's key write until it is that node's turn, and cuts the power then. With the old rig it printed `holds a key that was made without power` and `n0 raised the alarm` in eight runs of eight.

**Cost.** None.

**Attempts to break it.** An independent review read the change, and found that it bends no limit, timing, workload or seed. The rig removes only what the engine logged after the cut, which no real machine could have written. The test passed three runs under the race detector on a busy machine.

# 585. `status` says that trades are saved beside gateways of 8315baf

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The nodes were upgraded, and the gateway was left running. No trade was saved, and `status` said `saving yes`.

**Cause.** The verdict rests on each process's word, and that gateway says that it is ready.

**Attempts.** None was built. A gateway's status names no build, and a new field would also condemn gateways of e4252846, which work. A trial trade needs a member's key, which `status` lacks.

**A false ending.** A live cluster now rolls only from d4cfc1f8, so the bug was first closed with no change of code, and its test was deleted. But any gateway whose links were up, and whose every delivery was dropped, still passed for saving.

**Fix.** A gateway says that it is not ready once it has sent batches for 15 s and no quorum has acknowledged one. No member can cause that, since a dealer acknowledges a batch of bad shares too.
The verdict ends with the next ack, or 15 s after the last batch, because a balancer would send a gateway that is not ready nothing to recover by. A gateway that has no trades cannot know, and passes for saving.

**Tests.** `TestStatusSeesAGatewayWhoseBatchesNoDealerTakes`, `TestAGatewayIsNotReadyWhileNoQuorumTakesItsBatches` and `TestTheVerdictOnUnacknowledgedBatchesLapses`.

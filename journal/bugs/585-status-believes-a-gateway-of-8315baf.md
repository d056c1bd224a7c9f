# 585. `status` says that trades are saved beside gateways of 8315baf

**Status: open.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The nodes were upgraded, and the gateway was left running. No trade was saved, and `status` said `saving yes`.

**Cause.** The verdict rests on each process's word, and that gateway says that it is ready.

**Attempts.** None was built. A gateway's status names no build, and a new field would also condemn gateways of e4252846, which work. A trial trade needs a member's key, which `status` lacks.

**Tests.** `TestStatusSeesAGatewayWhoseBatchesNoDealerTakes` is expected to fail. It drops a present gateway's deliveries, and runs no earlier build.

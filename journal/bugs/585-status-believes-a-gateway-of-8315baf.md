# 585. `status` says that trades are saved beside gateways of 8315baf

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The nodes were upgraded, and the gateway was left running. No trade was saved, and `status` said `saving yes`.

**Cause.** The verdict rests on each process's word, and that gateway says that it is ready.

**Attempts.** None was built. A gateway's status names no build, and a new field would also condemn gateways of e4252846, which work. A trial trade needs a member's key, which `status` lacks.

**How it ended.** A live cluster now rolls only from d4cfc1f8, so no gateway of 8315baf runs beside these nodes. No code changed, and each line of `status` is still that process's own word, as the runbook says. A gateway whose links are up and whose every delivery is dropped would still pass for saving.

**Tests.** The test that imitated such a gateway is gone.

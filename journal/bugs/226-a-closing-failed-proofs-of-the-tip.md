# 226. A closing failed the proofs of the tip that were under way

**Status: fixed.**

**Found by.** Tracing [the waits at a handover](../notice.md#tracing-the-rest), in simulated time.

**How it showed.** Of 150 controllers that each made one trade by name around a closing, 1 to 4 dialled another gateway, in each of eight runs. The lab counts only the setbacks of saving, so no report had shown it.

**Cause.** A gateway gave up its proof when it learnt of the next committee, or when that committee's dealers did not vote yet. Each member in the batch then shunned a sound gateway, and paid a token and a handshake.

**Fix.** The gateway asks the next committee, and for a second goes on asking a dealer that has yet to take its seat.

**Tests.** `TestAClosingSendsNoControllerToAnotherGateway`.

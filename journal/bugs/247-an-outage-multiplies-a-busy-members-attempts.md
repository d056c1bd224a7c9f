# 247. An outage multiplies a busy member's attempts

**Status: fixed.**

**Found by.** A model, in [trials of the SDK's devices](../one-detour.md#each-device-taken-out-alone) in simulated time.

**How it showed.** All six gateways answered `unavailable` for 15 s. A member that made 5,000 trades in 30 s sent 96,000 attempts. Nothing may send more because things are slow, except from a budget.

**Cause.** A call to a gateway that had served one in the last 10 s was free, even if that gateway had failed since. So for 10 s every waiting call tried all of them, with only its own backoff.

**Fix.** In both SDKs, such a call is free only while the gateway is in good standing. The same member sends 7,500 attempts.

**Test.** `TestAnOutageDoesNotMultiplyABusyMembersAttempts` sent 1,000 trades 26,502 times without the fix.

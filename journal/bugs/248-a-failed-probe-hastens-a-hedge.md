# 248. A probe that has failed still hastens the call's hedge

**Status: fixed.**

**Found by.** A model, in [trials of the SDK's devices](../one-detour.md#each-device-taken-out-alone), when mock gateways took 300 ms in place of 200.

**How it showed.** While one gateway of six was dead, about three quarters of its Go controllers dialled a third gateway, and sent it a second copy of a trade.

**Cause.** A call that probes a shunned gateway waits half as long for its hedge. It did so even after the probe had failed, and so hedged a healthy gateway at its median time.

**Fix.** The wait is halved only while the probe runs. TypeScript has no probes.

**Test.** `TestADeadGatewaysControllersHaveEachTradeDealtOnce` had 50 trades dealt 54 times without the fix.

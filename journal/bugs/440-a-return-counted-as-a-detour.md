# 440. A call waited 8 s to return to the only gateway that was up

**Status: fixed.**

**Found by.** CI.

**How it showed.** TypeScript's test "after a shed, a slow call does not take up the only room" failed in 27 runs of 120, since the order of gateways is random. Go had the same rule.

**Cause.** Only a call's first gateway was its own. If that was down, a return to the one that had shed it was a [detour](../one-detour.md), and the dead gateways had taken the tokens.

**Fix.** A call's own gateway is the first that has not failed it. The nineteen earlier traces are unchanged.

**Tests.** That test, `TestACallReturnsToTheOnlyGatewayThatIsUpWithoutAToken`, and a story that both SDKs play.

# 442. A liar delayed every trade by holding the proof of the tip

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Each trade by name took 3.6 s in place of 0.1, and the member stayed.

**Cause.** Only saving counted against a gateway. In TypeScript no delay counted, if the answer came before a hedge's.

**Fix.** Every step of a trade counts, a kept draft's proof included. [Leaving a gateway](../leaving-a-gateway.md) has the rule.

**Tests.** `TestAMemberLeavesAGatewayThatHoldsAnyStepOfATrade`, and "two liars that are a little slower each time" in `pace.test.ts`.

# 459. Beside hung dealers, a stream with no tokens can end with the wrong code

**Status: open.**

**Found by.** A model, by reading the record of what earlier fixes had left.

**How it showed.** In simulated time it gives every trade, and then ends as `unconfirmed` with six gateways, but mostly as `unavailable` with twelve, and always with the test's thirty. It is the rest of [230](230-a-stream-with-no-tokens-timed-out.md).

**Cause.** That code takes every gateway's word. Each needs 6 s, and a member with no tokens asks one more in 4 s.

**Tried.** Two cures were dropped on paper. Taking the word of fewer lets a liar choose the code, which `TestOneGatewayCannotChooseACallsCode` forbids. Asking all at once sends more because dealers are slow.

**Tests.** `TestAStreamBesideHungDealersEndsAsUnconfirmedAtManyGateways` is expected to fail.

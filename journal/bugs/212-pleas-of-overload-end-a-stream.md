# 212. Gateways that plead overload can end a stream before it finds the honest one

**Status: open.**

**Found by.** A model that had not written the code, in simulated time ([all attacks](../check-of-version-2.md#lying-and-slow-sources)).

**How it showed.** Five gateways of six answered each request for a part of a manifest with `overloaded`, and a wait of 30 s. On a link of 64 kbit/s, one settlement of two ended with `unavailable` after the member's minute. It gave no wrong answer. P32 promises that lying gateways cannot hold a controller.

**Cause.** Each further gateway costs a token of the budget, and a transfer that has been told to wait may not use the trickle. So once the three tokens are spent, each liar costs about 24 s. The slow link had spent some already.

**Fix.** None. A member cannot tell these liars from a ledger that is overloaded, and there the rule keeps 40,000 members from each trying every gateway.
One free request to each gateway that a transfer has not yet asked would cure it. That was not tried, since only the scenes of overload on many cores could show its cost. Run the command again, or give it a longer `--timeout`.

**Tests.** `TestManyGatewaysThatPleadOverloadDoNotEndAStream` is expected to fail. It has eleven liars, so that it fails with a full budget. `TestThreeGatewaysThatPleadOverloadDoNotEndAStream` is its control.

# 376. A gateway whose clock refused every member was ready

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it shows.** The only gateway's clock was an hour fast. Every token was refused, while `sealed status` said that trades were saved and `/readyz` gave 200.

**Cause.** Nothing held the gateway's clock against any other.

**Fix.** A gateway is not ready, and waits for `clock`, once it has refused a listed member's token that fits the time of the last new block. That ends when the clock is set, or a token passes.

Neither witness would do alone. A ledger can be dated far ahead, and one member's clock can be wrong. So a gateway that has seen no block since its start cannot tell yet.

**Cost.** One more check of a signature for such a token.

**Tests.** `TestAGatewayWhoseClockRefusesItsMembersIsNotReady`.

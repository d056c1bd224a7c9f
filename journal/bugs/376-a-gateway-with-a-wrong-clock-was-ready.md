# 376. A gateway whose clock refused every member was ready

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it shows.** The only gateway's clock was an hour fast. Every token was refused, while `sealed status` said that trades were saved and `/readyz` gave 200.

**Cause.** Nothing held the gateway's clock against any other.

**Fix.** A gateway is not ready, and waits for `clock`, once it has refused a listed member's token for its time, and the clocks of a quorum of dealers differ from its own by five minutes. That ends when a clock is set, or a token passes.

Neither witness would do alone, since the dealers' clocks can run ahead together, and one member's can be wrong.

**The first fix was wrong both ways,** as a second tester showed. It took the last new block's time for the dealers'. After their clocks were mended the ledger stays ahead, so one fast member made every sound gateway unready. And a gateway that had started on an idle ledger had no such block.

**Cost.** One more check of a signature for such a token, and a question to each dealer every 2 s until a token passes.

**Tests.** `TestAGatewayWhoseClockRefusesItsMembersIsNotReady`.

# 740. A gateway that lacked the roster called true members unknown

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The agent took three trades while both gateways were down. The gateways came back without their roster's file, and answered `unknown_member`. The agent marked all three as failed, and they were never saved.

**Cause.** A gateway said `unknown_member` for any key that its own roster lacked, even while it knew that its latest block named another roster. So it gave a verdict where the truth was "I cannot tell".

**Fix.** Every call's error passes one function, which turns `unknown_member` into `unavailable` unless the gateway has caught up with the ledger and holds the roster that its latest block names.

**Cost.** A stranger, or a member that was removed, is told to try again for as long as that lasts.

**Left.** A gateway that is cut off does not know of later rosters, and calls a newcomer unknown until it notices (bug 1736). `unknown_member` from a gateway is therefore only its word, and the SDK treats it as not final.

**Tests.** `TestAGatewayThatLacksTheRosterInForceCallsNobodyUnknown` and `TestAGatewayWithoutItsRostersFileCallsNobodyUnknown`.

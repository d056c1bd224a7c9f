# 582. `status` said that trades were saved while no gateway could save one

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One dealer of four was short of room, and the gateway could not reach another. `status` said `saving yes`.

**Cause.** It asked for a quorum that takes trades, and for a gateway that reaches a quorum, but not that they be the same.

**Fix.** Some gateway with the roster must reach a quorum of the dealers that take trades.

**Cost.** None.

**Tests.** `TestStatusNeedsAGatewayThatReachesAQuorumWithRoom`.

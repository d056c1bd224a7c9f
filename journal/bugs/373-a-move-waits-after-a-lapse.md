# 373. After a lapsed draw, a moved dealer stays cut off for 15 minutes

**Status: open.**

**Found by.** An independent tester, a model.

**How it shows.** A draw lapsed, and a dealer was then moved by decree. No renewal came, so the gateways went on dialling its old address.

**Cause.** `renewalDue` waits after any lapse, even one from before the move.

**Why it is open.** Each move should allow one renewal at once. A renewal opens by a rule of the state machine, which every node applies to every block. Dealers of e4252846 would take a block that opens one sooner for invalid, and old blocks would replay to another state. So the rule can change only with a version 3 of the protocol. No code was tried. A `call-round` after the decree ends the wait.

**Tests.** `TestAMoveAfterALapseBringsARenewal` is expected to fail. `TestAMoveBringsARenewal` is its control.

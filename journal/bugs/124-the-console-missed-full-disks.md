# 124. The console showed full and locked-out dealers as ready

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 555d518.

**How it showed.** With every disk nearly full and nothing saved, all seats were `ready`. So was a dealer that had lost its key. `sealed status` reported both.

**Cause.** The console ignored those parts of a node's status.

**Fix.** It has conditions for a node that is too old, locked out, nearly full or has holes in its history, and for a gateway that lacks the roster in force ([bug 123](123-status-without-the-roster.md)). Whether a dealer is at work is judged apart from its condition, so full disks give `No quorum`, and damage that stops no trade does not.

**Tests.** `TestTheFaultsThatANodeOwnsUpToAreShown`, which fails if the new conditions are ignored, and `TestAGatewayWithoutTheRosterInForceIsShown`.

**Cost.** None.

**Attempts to break it.** None yet.

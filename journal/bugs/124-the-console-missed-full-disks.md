# 124. The console showed full and locked-out dealers as ready

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 555d518.

**How it showed.** With every disk nearly full and nothing saved, all seats were `ready`. So was a dealer that had lost its key. `sealed status` reported both.

**Cause.** The console ignored those parts of a node's status.

**Fix.** It has conditions for a node that is too old, locked out, nearly full or has holes in its history, and for a gateway that lacks the roster in force ([bug 123](123-status-without-the-roster.md)). Whether a dealer is at work is judged apart from its condition, so full disks give `No quorum`, and damage that stops no trade does not.

**Tests.** `TestTheFaultsThatANodeOwnsUpToAreShown`, which fails if the new conditions are ignored, and `TestAGatewayWithoutTheRosterInForceIsShown`.

**Cost.** None.

**Attempts to break it.** An independent tester, on real processes at a62f84e with four dealers, filled one disk and then two, went past half the reserve, made room again, and took a dealer's key away, with and without another dealer down. The console's data named each fault, and counted a quorum at work exactly when a trade could be saved. Nodes that are too old or damaged were not tried, and the page was not opened in a browser.

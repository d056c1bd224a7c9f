# 75. Idle connections to the monitor stopped a node

**Status: fixed.**

**Found by.** An independent review of what an operator runs, at 1724c7b.

**How it showed.** With its limit on open files lowered to 2,048, a real node that was given that many idle connections to its monitor exited with `too many open files`.

**Cause.** The monitor took any number of connections, from the same files that the node needs for its secrets and history.

**Fix.** It keeps at most 64, and closes the one that has been still for longest. A first attempt stopped accepting at 64. That was rejected, because idle connections then hide `/healthz`, on which the guide restarts a node.

**Tests.** `TestIdleConnectionsToTheMonitorAreClosedAndHideNothing`. Without the fix it printed `the monitor keeps 300 idle connections`. The original case was run again on real processes, and the node stayed up.

**Cost.** During a flood, a long request such as a profile can be cut off.

**Attempts to break it.** An independent review read the fix for a connection that escapes the count, and found none. The console's server has no such bound, but listens only on the loopback and is no part of a node. It ran no attack.

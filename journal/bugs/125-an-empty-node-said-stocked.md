# 125. An empty node said that it was stocked

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 555d518.

**How it showed.** `sealed_node_stocked` was 1 on a new node at height 0. The runbook's steps for a lost key wait for that metric before they call a round, so the wait ended at once.

**Cause.** The metric asked only whether a column of a known block was missing. The node's own decision to offer keys also asks whether it has caught up.

**Fix.** The metric asks both.

**Tests.** `TestANodeIsNotStockedBeforeItHasCaughtUp`. Without the fix it printed `an empty node that reaches nobody says that it is stocked`.

**Cost.** None.

**Attempts to break it.** An independent tester, on real processes at a62f84e, polled a successor's metrics as it started before its decree, with every other node paused, and as it caught up on 215 blocks. It never said that it was stocked before it had reached the tip.

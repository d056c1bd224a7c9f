# 716. The console showed a node as ready whose archive was gone

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with a control.

**How it showed.** `/readyz` gave 503 and `status` said `columns unproven`, while the console listed no node.

**Cause.** It never read that part of a node's status.

**Fix.** It lists the node with the same words, except in an outage, when no node can prove anything.

**Tests.** `TestADealerThatIsNotStockedIsNotShownAsReady` failed before the fix.

# 500. After a lapsed draw, a gateway that had filled its room was shut out for 15 minutes

**Status: fixed.**

**Found by.** An independent reviewer, a model, who saw that a test slept for just that long.

**How it showed.** Dealers refuse a gateway whose unordered batches fill its room, which only the end of the epoch frees. They asked for a renewal, and none came.

**Cause.** Every request waited for 15 minutes from the last attempt, also from one that had lapsed and so freed nothing.

**Fix.** In [version 3](../urgent-renewals.md) the requests of f + 1 dealers open a renewal at once. Fewer cannot shut a gateway out by themselves. Beside dead dealers they can, and then still wait, since the ledger cannot tell them from liars. Members use another gateway meanwhile.

**Cost.** One more epoch in a round, at most.

**Tests.** `TestRenewalsThatDoNotWait`. `TestAGatewayWhoseBatchesWereNeverOrderedIsNotShutOut` no longer sleeps first.

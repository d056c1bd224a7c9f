# 401. A node that waited for its archive raised no alert

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A dealer without its index waited for an unmounted archive. It had none of the metrics that the rules test.

**Cause.** Those were registered only once the history was open.

**Fix.** Until then it exports `sealed_node_caught_up` as 0, and the time so far as `sealed_waiting_seconds`.

**Tests.** `TestANodeThatWaitsForItsArchiveCountsAsBehind`.

**Cost.** A long rebuild or join raises `SealedWaiting`.

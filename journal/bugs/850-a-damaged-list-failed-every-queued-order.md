# 850. A damaged list of old references failed every queued order

**Status: fixed.**

**Found by.** An [independent tester](../testing-order-keys.md), a model, on real processes.

**How it showed.** Five orders had got 202. The file `old-references` then lacked its last byte for two seconds, as it may while it is copied. The agent failed all five and erased their bodies, so none was saved once the file was whole again.

**Cause.** The code `damaged` counted as a refusal of the order, whether the order's record or the profile was damaged.

**Fix.** Only an order's own damaged record refuses it. Any other damage blocks the queue until it is mended.

**Tests.** `TestADamagedListOfOldReferencesFailsNoQueuedOrder`.

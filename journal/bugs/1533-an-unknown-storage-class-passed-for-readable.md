# 1533. An unknown storage class passed for a readable one

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A bucket showed a rule that moves files to `ARCHIVE`, which is Tencent's name for a class that must be restored. Three volumes were dropped, and the log said nothing.

**Cause.** The check listed AWS's two frozen classes, so every other name was safe.

**Fix.** It lists the classes that can be read at once. Any other keeps the node from dropping, unless `archive_readable_classes` names it. See [places-that-keep-history](../places-that-keep-history.md).

**Cost.** A bucket with a rule for `INTELLIGENT_TIERING`, or for a store's own readable class, needs the setting.

**Tests.** `TestEveryTransitionOfALifecycleRuleCounts`.

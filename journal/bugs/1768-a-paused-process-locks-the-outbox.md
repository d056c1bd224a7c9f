# 1768. A paused process keeps all new orders out of its outbox

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** An agent was paused while it held its outbox's lock, and none of three commands with `--ref` in the same profile saved. Under load it took only a few pauses to catch the lock. In 0.3.0 such a process held up one order.

**Cause.** All processes of a profile append to [one file](../outbox-queue.md), under one lock.

**Fix.** None yet, and none was tried. Each process should have its own file to append to.

**Test.** `TestAPausedProcessKeepsNoOrderOutOfTheOutbox`, which is expected to fail.

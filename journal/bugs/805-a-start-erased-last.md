# 805. A start erased old key shares only after all its other work

**Status: fixed.**

**Found by.** A model, in the lab, with 600 nodes on one machine. It was seen once.

**How it showed.** All nodes lost power seconds after a handover, and again while they started. Six then ran for up to 49 s with the old epoch's key shares and the closing block.

**Cause.** That run was not traced. By reading, key shares were removed only after the history had been opened and replayed, the keys loaded, the watermark rewritten and any snapshot fetched. Old secrets waited longer still. The sentry, which erases during a long start, left key shares alone. Full cores stretch every one of those steps.

**Fix.** A start [erases first](../erasing-first.md), by the files beside its key, and again as soon as its history is open. The sentry takes the key shares too.

**Tests.** `TestAStartErasesBeforeItDoesAnythingElse` fails without the fix, in each of its three cases. The run of 600 nodes was not repeated.

# 581. `allow-version` could stop nodes of e4252846

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Nodes went back to e4252846 between `propose allow-version 3` and `apply`, and five of eight stopped at the next reset. And after an urgent renewal, `allow-version 2` made `status` read as if going back were safe.

**Cause.** Only `propose` asked the nodes, as in [273](273-apply-did-not-ask-again.md). And version 3 takes effect at once, but could be withdrawn like one that has yet to.

**Fix.** `apply` asks again before it offers the decree. Both commands refuse a version below 3 once a threshold of dealers say that 3 is allowed.

**Cost.** Version 3 cannot be withdrawn even if no urgent renewal has happened. The ledger's rule is unchanged, so the command of e4252846 can still do that.

**Tests.** `TestASignedDecreeAllowsNoVersionThatANodeHasGoneBackFrom` and `TestUrgentRenewalsAreNotWithdrawn`. The transcript `undone-version` now allows and withdraws version 4, where it did version 2, with the same assertions.

# 581. `allow-version` could stop nodes of e4252846

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Nodes went back to e4252846 between `propose allow-version 3` and `apply`, and five of eight stopped at the next reset. And after an urgent renewal, `allow-version 2` made `status` read as if going back were safe.

**Cause.** Only `propose` asked the nodes, as in [273](273-apply-did-not-ask-again.md). And version 3 takes effect at once, but could be withdrawn like one that has yet to.

**Fix.** `apply` asks again before it offers the decree.

**Tried and undone.** Both commands refused a version below 3 once 3 was allowed. `TestARollingUpgradeLosesNoTrade` then failed, rightly: the runbook says that allowing the present version withdraws a later one.
So the second half stays, as a part of [508](508-an-earlier-auditor-calls-an-urge-bad.md). A cure needs a lasting sign that an urge was sealed.

**Tests.** `TestASignedDecreeAllowsNoVersionThatANodeHasGoneBackFrom`.

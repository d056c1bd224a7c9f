# 273. `apply` retired a node on what `propose` had heard

**Status: fixed.**

**Found by.** An independent tester, a model, by reading e4252846.

**How it showed.** A proposal to retire a node is good for up to 30 days. If the pool's other node was lost meanwhile, `apply` still had it ordered.

**Cause.** Only `propose` asked the nodes that stay.

**Fix.** `apply` asks again, at a tip that a quorum confirms, before it first offers the decree.

**Cost.** `apply` of a retirement can now fail with `unavailable`. The same proposal can be applied later.

**Tests.** `TestNoNodeAnswersForTheOneWhoseAddressItHas`.

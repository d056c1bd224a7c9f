# 711. One lagging node hid the last anchor

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with a control.

**How it showed.** Beside two standbys that were cut off, `sealed anchor` said in 19 runs of 30 that the authority had signed no anchor. `propose anchor` wrote a second one of the same committee, which the ledger could never take.

**Cause.** A walk by seals takes each page from any one node, and an anchor only if that node has it. That is sound for a pin, but no evidence that there is no anchor.

**Fix.** Both commands first ask a quorum of dealers for the newest anchor, and begin there. Other walks are as they were, so that absent dealers hold up no revocation.

**Cost.** One request to each dealer, and up to 3 s if no quorum answers.

**Tests.** `TestANodeThatLagsHidesNoAnchor` failed before the fix.

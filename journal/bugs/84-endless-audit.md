# 84. A lying node kept `audit` and `log` running for ever

**Status: fixed.**

**Found by.** An independent review of what clients and gateways believe, at 1724c7b.

**How it showed.** On a live ledger a node claimed a far tip, or said that it was still catching up, and went on serving true blocks. The proven tip was block 4, and the audit was still running at block 305.

**Cause.** `follow.WalkPast` took the end of its walk from the node alone.

**Fix.** Both commands end at the tip that a quorum has proven. With no such proof they end at the first block dated a minute after they began, and say as before that the end is unknown. A first attempt took any later date for that, and so ended at the first block of a ledger that was dated ahead, which the audit's other tests caught. A date in the future no longer counts. A node that serves its blocks slowly can still make a walk long, but not endless.

**Tests.** `TestALyingNodeCannotKeepAnAuditOrALogRunning`, with a proven tip and without. Without the fix it printed `the walk is still running after 1,000 blocks`.

**Cost.** With no quorum in reach, a machine whose clock is over a minute slow can end a walk before the node's tip, and one whose clock is over 30 s slow may not notice the end.

**Attempts to break it.** An independent review read the walk for another way to keep it running, and found none beyond the wrong clocks named above. The test failed again with the fix taken out.

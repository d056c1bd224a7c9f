# 260. A gateway's log blamed a dealer that had only stopped

**Status: fixed.**

**Found by.** `TestARollingUpgradeLosesNoTrade`, on crowded cores, with the test's process frozen at random.

**How it showed.** The log said `refused a receipt` of an honest dealer, with `connection refused`. Members got no wrong answer.

**Cause.** A gateway that lacks a receipt's committee asks the same dealer for it, and this one had been stopped in between. Any failure of that call counted as a failed check. A follower of blocks did the same.

**Fix.** Both ask `follow.Refuted`, and name no sender if the check could not be made. Only the log changes.

**Test.** `TestADealerIsNotBlamedForAWithdrawnQuestion` now also has a dealer that is gone, busy or slow.

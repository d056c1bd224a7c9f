# 1705. A shared watch hid a recovered trade

**Status: fixed.**

**Found by.** A model, by reading, as a second case of a find by an independent tester.

**How it showed.** One program at an agent passed a deal while it was written off. The deal was recovered while the agent was stopped. Another program then asked from before the deal, and the first shared that watch, and was never told.

**Cause.** The trade lay after the new watch's cursor, so it came in order, with nothing to say that others may have missed it.

**Fix.** The office marks a record as `recovered` if the ledger has written its place off, and the agent then lists it in `returned`.

**Cost.** A caller that has just had the trade in order may be sent back to it once.

**Test.** `TestACallerThatHasPassedARecoveredTradeIsToldByAWatchThatBeganBeforeIt`, which covers the agent's part.

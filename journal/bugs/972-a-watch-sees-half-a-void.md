# 972. A watch saw only half of a void

**Status: fixed.**

**Found by.** A tester, a model, who had not written the code, on real processes.

**How it showed.** After a whole void, the agent kept giving the deal with no `ended_by` to a caller that asked from before it. And a watcher that had heard the deal got the same line for a half void, after which the deal stands, as for a whole one.

**Cause.** A void is one trade to each party, and neither alone ends the deal. The second is no trade of the first party's, so the office pushed that party nothing.

**Fix.** A void's record has `ended_by` once the void is whole. If it was sent before that, the office sends it again as `amended`, in the place of the position that made it whole. So a member that was away gets it too, and the cursor covers it.
The first try had the agent drop what it held at each void, and left a running watch untold. It was deleted.

**Tests.** `TestAWatchLearnsThatAVoidIsWhole`, `TestAFeedEndsADealOnceItsVoidIsWhole`.

# 972. A watch sees only half of a void

**Status: fixed in part.**

**Found by.** A tester, a model, who had not written the code, on real processes.

**How it showed.** After a whole void, the agent kept giving the deal with no `ended_by` to a caller that asked from before it. And a watcher that had heard the deal got the same line for a half void, after which the deal stands, as for a whole one.

**Cause.** A void is one trade to each party, and neither alone ends the deal. The second is no trade of the first party's, so the office pushes that party nothing.

**Fix.** When the agent hears a void, it drops what it holds up to that deal. A caller that has yet to pass the deal gets a new watch, with the office's present word.

**What is left.** A watch that has passed the deal is never told that the void is whole. The office would have to send the first half again, and remember that for members that are away. Until then, list the inbox from before the deal.

**Tests.** `TestAFeedForgetsADealThatIsBeingVoided`. `TestAWatchLearnsThatAVoidIsWhole` is expected to fail, with "is never told".

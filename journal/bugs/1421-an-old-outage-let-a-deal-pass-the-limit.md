# 1421. An outage of the office that was over still let a deal pass the agent's limit

**Status: fixed.**

**Found by.** An independent tester, a model, by reading the fix of [1395](1395-the-agents-limits-missed-other-deals.md) and then on real processes. No release had it.

**How it showed.** An agent started while the office was down for 100 s. The office returned, and another copy of the key bought 8,000 Wh. Five seconds later the agent signed an offer for 8,000 more, with a limit of 10,000.
That happened in both of two runs. After an outage of 45 s it did not, in one run.

**Cause.** Once the office has failed, deals do not wait for its list. The agent kept that failure through its whole pause before the next attempt, which grows to 10 minutes. The first deal cut the pause short, but did not wait for the answer.

**Fix.** A failure is forgotten after 5 s without an attempt. The next deal then waits for the list as it does after a start, for up to 5 s. So while an office is silent, a controller that seldom deals may wait that long for each deal.
A busy one keeps an attempt under way, and does not wait.

**Test.** `TestADealWaitsForTheOfficeUnlessThatHasJustFailed`.

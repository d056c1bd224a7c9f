# 1685. Many lapsed offers counted for good

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** With 20,000 lapsed offers, or 96 and a hung office, every new offer got `over_limit` after 15 s.

**Cause.** The agent asked about all of them at once, and a timeout threw all the answers away.

**Fix.** It asks about 480 at a time, the likeliest first, keeps each answer, and stops once the new deal fits. If its time ends while it makes progress, the answer is 503. See [the entry on limits](../a-controllers-limits.md#the-count-is-computed).

**Cost.** Requests that are past a limit ask the office in turn.

**Test.** `TestTheLikeliestToHaveLapsedAreAskedAboutFirst` holds the order and the size of a step. No test in the repository makes 20,000 offers.

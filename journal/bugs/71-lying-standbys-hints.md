# 71. Lying standbys kept a restarted dealer behind

**Status: fixed.**

**How it showed.** In the simulator of catch-up, a review restarted a dealer five minutes behind, on a link without limit, beside 21 lying dealers and 536 standbys that claim a later epoch and then stall. It took 17 to 85 s to be level, where F3 allows 10 s.

**Cause.** The node drew evenly among all who claimed to be ahead, so the stallers had nine turns in ten. And one lying dealer's low height, told beside a true range, ended the ranges and put the node back at that draw.

**Fix.** Every other turn goes to the hints of the latest dealers that the node knows, and a reply to a range cannot lower the goal. That still falls once f + 1 dealers have nothing more, or none has a range.

**Tests.** `TestLyingStandbysCannotKeepADealerBehind` runs eight seeds in each of four cases. With replies of up to 256 blocks, as real nodes send, it allows 10 s: without the fix it printed `seed 6: after 37.4s the dealer is at block 1687 of 1688`, and with it no seed takes over 2 s. The review's own case cuts every reply to 16 blocks, so that a range takes several round trips. There the fix brings 17 to 85 s down to 5 to 11 s, against 2 to 12 s with no lying standby. A limit of 10 s was tried for that case and missed by 2 runs of 16, one of them with no lying standby. It allows 15 s; the review had allowed a minute.

`TestLiarsCannotRaiseThePatienceFarOrForLong` succeeds the test that liars cannot raise the lag, which commit 182f9ab deleted with the mechanism that it tested. It passes with and without this fix, and it is weaker than its forerunner. That one showed that f dealers and every standby could not lengthen a wait at all. They can raise the fetcher's patience from 250 ms to 1 s, because a node on a narrow link times too few dealers to wait for f + 1. The new test shows that this is all: a vote's wait does not change, and three prompt dealers undo it.

**Cost.** None.

**Attempts to break it.** None yet.

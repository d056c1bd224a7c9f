# 1941. A request that an earlier agent had queued failed as too early

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An agent of 0.3.0 answered 202 to a request whose key happened to read as a time to come. After the upgrade that request failed with `too_early`, though a 202 promises that the agent keeps trying.

**Cause.** Keys had no time in 0.3.0, and the outbox judged an imported request like a new one.

**Fix.** Such a request stays queued until its key is ripe. It is not attempted meanwhile, so it holds up no other, and a repeat gets 202.
Saving it at once under a key that follows from its own, as is done for a key that is no longer valid, would save it twice: its own key becomes valid in time, and a repeat then finds that empty.

**Cost.** The trade is saved ten minutes before the time in its key, and no sooner.

**Test.** `TestWhatAnEarlierBuildQueuedUnderATimeToComeWaitsForIt`.

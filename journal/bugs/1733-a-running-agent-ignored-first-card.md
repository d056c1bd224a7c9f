# 1733. A running agent ignored first_card

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An agent answered `lost_key` and advised setting `first_card`. The installer did so, and got the same answer until the agent was restarted.

**Cause.** A member reads `first_card` and its former keys once, and the agent compared only the present key with the profile's. So the error's other advice, to put the key back into `former`, failed too.

**Fix.** The agent compares all three, and starts again with them. Until then `lost_key` becomes 503, and an order with no time waits in the queue.

**Cost.** An order whose key has no time reads the profile, which took 0.28 ms. One under a dated key does not. So if nobody waits for it, it can still fail with `lost_key` in the five seconds after a former key is put back, and must be sent again.

**Test.** The scene "keys" of `TestAControllerNeedsOnlyTheAgent`.

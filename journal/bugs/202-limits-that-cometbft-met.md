# 202. The new engine misses four limits that CometBFT's met

**Status: open.**

**Found by.** An independent tester, who ran the deleted tests' scenarios with their own limits. Their heirs had looser limits, or none.

**How it showed.** In ordering's simulator, on seed 1. The two simulators share their delays, and their liars are alike but not the same.

| Scenario | Old limit | At the test's size | At 64 seats |
|---|---|---|---|
| Four mute proposers in a row hold a batch | 0.6 s | 1.05 s | 1.05 s |
| Four lockers do | 1 s | 1.04 s | 1.03 s |
| Work on a block takes 100 ms a step: honest turns lost | 0 | 4 | 8 |
| One dealer is 150 ms slow, beside liars: the same | 0 | 4 | 8 |

Two more old limits have no test now. With steps of 300 ms, 64 seats lose 22 honest turns before they adapt, where the long form of the old test allowed 6.
A busy committee of 22 beside lockers, over links with 150 ms of noise, was not to double its timeouts. Its waits now reach 2.5 s, and a batch waits up to 8 s, or 17 s at 64 seats.

**Cause.** A round has one wait of at least 220 ms for all its steps, and that follows the median of a whole lap. CometBFT's engine had a wait for each step, a shorter one for a silent proposer, and stretched them after six slow rounds.

**Fix.** None yet. A longer least wait would let a row of 21 liars hold a batch for over 6 s. [ibft-waits](../ibft-waits.md) has the choice of rules.

**Tests.** Two cases each of `TestARowOfFourLiarsCostsNoHonestTurn` and `TestHonestTurnsDoNotFail` are expected to fail.

**Cost.** None.

**Attempts to break it.** There is no fix to break.

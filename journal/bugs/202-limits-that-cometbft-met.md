# 202. The new engine misses four limits that CometBFT's met

**Status: fixed in part.**

**Found by.** An independent tester, who ran the deleted tests' scenarios with their own limits. Their heirs had looser limits, or none.

**How it showed.** In ordering's simulator, on seed 1. The two simulators share their delays, and their liars are alike but not the same.

| Scenario | Old limit | At the test's size | At 64 seats |
|---|---|---|---|
| Four mute proposers in a row hold a batch | 0.6 s | 1.05 s | 1.05 s |
| Four lockers do | 1 s | 1.04 s | 1.03 s |
| Work on a block takes 100 ms a step: honest turns lost | 0 | 4 | 8 |
| One dealer is 150 ms slow, beside liars: the same | 0 | 4 | 8 |

Two more old limits had no test. With steps of 300 ms, 64 seats lose 22 honest turns before they adapt, where the long form of the old test allowed 6.
A busy committee of 22 beside lockers, over links with 150 ms of noise, was not to double its timeouts. Its waits now reach 2.5 s, and a batch waits up to 8 s, or 17 s at 64 seats.

**Cause.** A round has one wait of at least 220 ms for all its steps, and that follows the median of a whole lap. CometBFT's engine had a wait for each step, a shorter one for a silent proposer, and stretched them after six slow rounds.

**Fix.** [The second design of the waits](../ibft-waits.md#the-second-design) meets the first three limits. The fourth is still missed, as are the two that had no test: 22 turns are still lost, and the waits beside lockers reach 1.3 s.

In the fourth, an honest turn takes 330 ms and follows a quick one. To all but its proposer it looks like a liar's, which must end much sooner if a row of 21 is to take under 6 s. A reserve of time for the first slow turns would meet both limits, but liars could spend it, and `TestAdaptiveLiarsHoldNoBatchForLongAndGrowNoWait` allows them no longer wait at all.

[Votes to all](../votes-to-all.md) meet the fourth limit, at 10 seats and at 64, because the slow dealer's turn then has fewer hops. A dealer that is slower still would miss it again, and collected votes miss it as before.
They change neither of the other two. [Bug 872](872-a-block-sealed-late-taught-no-wait.md) was one cause of a long stall when work turns slow at once.

**Tests.** `TestARowOfFourLiarsCostsNoHonestTurn`, `TestHonestTurnsDoNotFail` and `TestAStarvedCommitteeLosesFewTurns`. The case "one slow dealer" is expected to fail with collected votes. So are `TestABusyCommitteeOfSixtyFourAdaptsOnce` and the waits of `TestABusyCommitteeAdaptsBesideLockers`, which are the two lost limits at their old sizes. The old engine's "level 0" is there taken as no wait over 1 s.

**Cost.** A liar's turn is longer where dealers store blocks slowly, up to 2 s.

**Attempts to break it.** An independent tester had liars flap their links, and found [bug 215](215-liars-that-pass-for-dead.md). The cost above was read, and not measured. A locker that does not say that it has left gets its whole wait, as `hide` does.

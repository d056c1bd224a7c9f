# 103. More than 10 wrong clocks beside 21 silent dealers stall saving

**Status: fixed.**

**Found by.** An independent review of the fix of [bug 50](50-one-slow-clock.md).

**How it ended.** The [new ordering engine](../ibft.md) has none of these timeouts. `TestTheScenariosOfCometBFTsBugsResumeWithinTenSeconds` plays this scenario at the same size, and [ibft-waits](../ibft-waits.md) has its figures. The rest of this page describes the CometBFT engine.

**How it showed.** A review of the fix of [bug 50](50-one-slow-clock.md) went past the number of wrong clocks that it allows for. In the simulator at 7 seats, with two dead, two slow clocks held a batch for 65 s and two fast ones for 44 s, where those had cost 16 s before that fix. Nothing is lost. A clock counts as wrong when it is over 10 s out.

**Cause.** Too few dealers accept a date to overrule the rest, so only the proposers with the slower clocks make blocks. Once more than half of the turns miss, the timeouts grow to their limit, and each missed turn was waited out, for 14 s or more. At 64 seats that takes 11 slow clocks or 12 fast ones.

**Fix.** A dealer that withholds its prevote for a date now says so. When those seats and the ones that are down leave no majority, the round is futile, and ends without its waits. Both cases now hold a batch for under 0.3 s. No date is chosen or accepted otherwise than before, so this misdates no receipt.

What remains is silent dealers that keep their links up, as liars and paused processes do. The same clocks then stall saving as before, and the cost of bug 50's fix is not won back for 12 or more fast ones. A dealer that sees 11 doubts and 21 silent seats cannot tell that from 11 liars beside 21 honest dealers that are slow, for which the timeouts must grow. Counting seats as down once they have long been silent was not built: by reasoning, liars could keep slow honest dealers behind with quick blocks of their own, and so make every honest round futile. Bug 50 says why a lower threshold and earlier dates were dropped.

**Tests.** Without the fix, [ManySlowClocksStallNothing](../ibft-tests.md) and [ManyFastClocksStallNothing](../ibft-tests.md) printed `beside wrong clocks a batch waited 1m5.477s, at level 6` and `43.726s`. [WrongClocksBesideTheDeadStallNothingInAnyOrder](../ibft-tests.md) tries other orders of turns, and one of them waited 4.7 s without the rule for dead proposers. [FalseDoubtsAboutClocksCostNoHonestRound](../ibft-tests.md) has liars doubt every date, and lost 3 honest rounds when a futile round did not wait to hear of a lock. [ManyWrongClocksBesideMuteLiarsStallNothing](../ibft-tests.md) is expected to fail. No real process was run with a wrong clock.

**Cost.** One more message of 22 bytes to each dealer, from each that finds a block dated ahead. The level still rises while the clocks are wrong, so liars can use the longer timeouts as in [bug 49](49-slow-after-a-partition.md).

**Attempts to break it.** An independent review found two holes, and mended both. The mends have had no second reader.

- With no wrong clock, a lying proposer could give some dealers a block dated ahead, and have one dealer alone find the round futile. That one entered the next round early and gave up on its honest proposer too soon, if the work took all the time allowed. [ADealerThatLeavesAFutileRoundEarlyCostsNoHonestRound](../ibft-tests.md) printed `1 honest proposers lost their round`, and passed without the rule for futile rounds. The next proposal is now due no sooner than if the wait had run.
- Each copy of a doubt, or of a vote at a disputed height, woke the driver to look at every link under the engine's lock. [RepeatedDoubtsAndVotesCauseNoWork](../ibft-tests.md) printed `100 copies of a *order.doubt had it look at its links 400 times`. Only news wakes it now.

Other attacks failed, on the code with the first mend. In 51 simulated runs, 17 kinds of liar also sent doubts to all dealers, to one or to half, and cost no honest round. In 15 more, beside a dealer 0.9 or 1.8 s slow, their doubts did not keep the timeouts from growing. Unscripted liars with doubts, beside random wrong clocks, failing links and crashes, caused no fork and no halt in 350 seeds. By reading, a doubt can only bring forward a vote for no block, so it misdates nothing.

The full form of [WrongClocksBesideTheDeadStallNothingInAnyOrder](../ibft-tests.md) was changed after it had failed, from 7 slow clocks of 22 to 4, and from 2 s to 8 s. The review agrees that it was wrong: the simulator's slow clocks accept only their own blocks, so with 7 no block can have more than 9 of the 12 prevotes needed. It keeps its limit of 1 s, and passes.

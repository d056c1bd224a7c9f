# 154. Beside dead dealers, saving took up to 39 s to resume after the network healed

**Status: fixed.**

**Found by.** An independent tester of the core, on real processes.

**How it ended.** The [new ordering engine](../ibft.md) has none of these timeouts. `TestTheScenariosOfCometBFTsBugsResumeWithinTenSeconds` plays this scenario at the same size, and [ibft-waits](../ibft-waits.md) has its figures. The rest of this page describes the CometBFT engine.

**How it showed.** With f dealers dead and no liar, the others had a partition that shifted every few seconds, or lost 30 to 45% of their packets. Saving resumed more than 10 s after the network was whole in 5 of 9 and 8 of 23 trials, and once after 39 s. Nothing was lost.

**Cause.** Dead seats miss a third of the turns, so a few more misses raise the level to 5 or 6, as in [bug 49](49-slow-after-a-partition.md). Those timeouts were then spent on the dead. A round with split prevotes waited P + V for theirs, and past a height's round f each dead proposer got P + V.

**Fix.** Above level 0, a seat is gone if its link is down and none of its votes has come, by any route, for a lap. Neither its proposal nor its prevote is waited for. The wait for precommits is kept unless there is a polka for no block, because a liar can drop its link to one dealer and help another to lock. A liar gains nothing that silence did not give it, and one that keeps its links up is still bug 49.

What remains:

- No seat is gone after a height's fourth lap, so that a mistake about links cannot halt the ledger. If every round fails for that long, the old delay returns. In the simulator at 4 seats, that took between 150 and 170 s in which no proposal got through.
- A seat that dies when the level is already high is waited for as before, for one lap. On real processes, saving took 27 s to resume when two dealers died just as the network healed.
- Each round that a live proposer loses still costs V, 3.8 s at level 6. So does a gone proposer's round when only some dealers are locked, because their prevotes split and there is no polka for no block. Three such rounds pass 10 s.

**Tests.** Without the fix, [GrownTimeoutsAreNotSpentOnTheDead](../ibft-tests.md) printed `beside dead seats a batch waited 41.322s, at level 6`, where it now waits 3.9 s. [PrevotesAreNotAwaitedFromTheGone](../ibft-tests.md) and [ASeatThatIsHeardThroughOthersIsNotGoneForALap](../ibft-tests.md) pin the rules, and [MisleadingLinksStallNothing](../ibft-tests.md) attacks them. Each part that remains has a test that is expected to fail:

- [OrderingResumesPromptlyBesideTheDeadAfterManyFailedLaps](../ibft-tests.md) has a height fail for over four laps.
- [OrderingResumesPromptlyBesideASeatThatHasJustDied](../ibft-tests.md) stops a seat as the outage ends, and a batch waits 19.5 s. With that seat dead from the start it waits 1.8 s.
- [OrderingResumesPromptlyBesideTheDeadWhenOnlySomeAreLocked](../ibft-tests.md) ends the outage with one dealer of five not locked, just before two dead seats' turns, and a batch waits 11.6 s. That state is scripted, because a shifting partition reaches it only by chance. Of 84 simulated ones at 4 and 7 seats, one held a batch for over 10 s, 11.9 s, and it did so again in only 2 of 50 repeats.

In 25 simulated shifting partitions at 4, 7 and 10 seats, six held a batch for 15 to 40 s before the fix, and none for over 8.7 s after it. Those runs do not repeat exactly, so CI does not time them.

The tester's cases were run again on real processes, on a busy machine. After packet loss at 7 and 4 dealers, saving resumed within 7.5 s in all 17 trials. After the shifting partition it took 2.2, 4.9 and **12.4 s**. The last was at level 6 and fits three waits of V. The tester later traced a like case, as told below.

**Cost.** Rounds fail sooner during an outage, so more of them fail, and the level can rise sooner. An honest seat that has no link to a dealer, and whose votes that dealer has not needed, can be taken for gone. With honest dealers unlinked in pairs, that cost three more rounds in one simulated run of ten, and a batch waited 1.2 s in place of 0.5 s.

**Attempts to break it.** Its author compared 17 simulated runs with and without it, at raised levels: honest dealers unlinked in pairs, liars that drop their links to half of the dealers, and a dealer 1.8 s slow. None stalled, and only the run above got slower.

An independent tester found no fork, halt or spinning rounds. On real processes, at 4 and 7 dealers with f dead, packet loss was ended 41 times together with a second fault: the dead returned, also behind a one-way cut or while others died, a dealer restarted, or two lost their link. One cluster had handovers meanwhile. Saving resumed within 10 s in 40, and after **27 s** when two dealers died just as the network healed at level 5.
After a shifting partition it took **12.5 s** in one of five trials, and the logs showed a wait for precommits in a dead proposer's round. A build with tracing showed why that happens: while only some dealers are locked, their prevotes split, so there is no polka for no block, and a gone proposer's round still costs V.

The tester also ran 110 simulated cases with the rule and without, with slow links and with liars whose links were down, half down or flapping. With it, 44 were over a second faster and 13 over a second slower. Two of those passed 10 s only with it: 15 s in place of 8.4 s with dealers unlinked in pairs, and 14 s in place of 6.9 s after an outage of 180 s.
The new tests passed 30 times with `-race`. But the package's tests also passed if a gone proposer's round skipped the wait for precommits without a polka for no block, if the next proposal was due early, or if the driver never called `noteVoters`. Tests in `internal/node/order/gone_test.go` now fail under each of these changes, and without either call alone.

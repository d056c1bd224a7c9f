# 249. Distant seats stayed benched, and liars got longer turns

**Status: fixed.**

**Found by.** An independent tester, who attacked [the bench](../grid-tails.md#benching-a-proposer) in ordering's simulator.

**How it showed.** Of 64 seats, 21 honest ones were 15 ms further away, and 21 liars voted at once but wasted their turns. After a busy spell of 15 s, a batch's p99 was 3.3, 6.1 and 6.4 s on three seeds. Without the bench it was 1.8, 4.2 and 1.8 s.

**Cause.** Only a signature in a seal or a block of its own took a seat off the bench, and no seal needed the distant seats. With no turns, they went on counting as timed out. Together with the liars they were enough to keep every wait long.

**Fix.** Any vote for this height or the last takes its seat off the bench, at the proposer that gets it. Each dealer proposes once a lap. The three seeds are back at 1.8, 4.1 and 1.8 s.
The tester also saw that benched honest seats could let a row of liars pass f blocks, which a handover's deadline does not allow for. So no seat is benched while a handover has winners.

**Tests.** The bench was later taken out. Its tests are in [its patch](../prototypes/benched-proposers.patch).

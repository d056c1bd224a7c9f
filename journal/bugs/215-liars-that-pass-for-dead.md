# 215. Liars that passed for dead grew the waits to 3 s

**Status: fixed.**

**Found by.** An independent tester, who had the scripted liars of ordering's simulator flap their links in four ways. No release had it.

**How it showed.** The liars play `lure`, and each has its links down except around its own turn. These are 300 s at 64 seats, over links of 8 ms, on seed 1. Seed 2 is alike.

| | Mean wait of a batch | p99 | Longest wait for a round | Blocks |
|---|---|---|---|---|
| Steady links | 0.27 s | 0.95 s | 0.21 s | 1,454 |
| Flapping, before | 1.21 s | 4.94 s | 3 s | 450 |
| Flapping, after | 0.27 s | 0.95 s | 0.21 s | 1,454 |

The simulated liars are a little stronger than true ones, since their messages arrive while their links are down. A true liar would have to connect for each burst.

**Cause.** Absent seats leave room for fewer liars, so beside f of them the wait follows the slowest honest turn. But these seats were not dead. They led f dealers into the next round early, to whom the honest turn there looked as long as the liar's before it. That set the next liar's wait, and so on up to the cap.
The guard against liars that come and go looked only at their own turns, and here it was honest turns that seemed slow.

**Fix.** A seat's first absence is believed at once, as before. One that has lost its link and spoken again counts as absent only after 10 s of silence. It is still skipped as a proposer at once.

**Tests.** `TestLiarsThatFlapTheirLinksGrowNoWait`, of whose 12 cases 7 failed before.

**Cost.** If dealers that have been away before in this epoch go down again, a starved committee lengthens its waits for that 10 s later.

**Attempts to break it.** None by another tester. Liars can still pass for dead by keeping silent for 10 s, and then speak once. In the test, three laps of absence followed by one of lying grow no wait, but there they are never silent.

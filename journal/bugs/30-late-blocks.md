# 30. Slow blocks shrank a gateway's window until saving collapsed

**Status: fixed.**

**Found by.** The fault workload `siege` showed the symptom. An independent review of the gateway and the save path found the cause, at 1724c7b.

**How it showed.** `siege` on 600 nodes left trades unsaved while the dealers had CPU to spare. A review reproduced it in simulation, where work is free: with certificates 2.2 s late, 138,608 of 420,000 trades got no receipt. That is not shown to be the whole of the miss on 600 nodes.

**Cause.** The window took any delay over 2 s for a queue, and closed to two seconds' worth of the rate that it saw. But the wait for a block behind faulty proposers does not fall with the load. A smaller window saved fewer trades at the same delay, and shrank again, down to 1,024 places.

**Fix.** Only the first half second of the wait from a quorum of acks to the block counts against the target, and the rest is added to it. Acks count as progress while nothing is saved. The delay is now measured from when the request has been read, since a member can send it as slowly as it likes.

**Tests.** `TestLateBlocksCostOnlyTheirDelay`. Without the fix it printed `the slowest 1% of the rest waited 6.172s, where 5s is allowed`. `make test-overloads` runs the review's own cases, `TestLateBlocksCostAGridOnlyTheirDelay` and `TestASmallSiege`. On the fix, the first saved all 84,000 trades with a p99 of 3.4 s, beside blocks that were 2.5 s late. The second saved all 420,000 with a p99 of 3.3 s, and none was told `overloaded`.

**Cost.** When ordering itself is the bottleneck, a gateway holds more trades and they wait longer, within the bounds of 32,768 places and 48 batches.

**Attempts to break it.** An independent review found that counting acks as progress keeps the window open while liars make an overloaded dealer necessary. That is one of the two causes of [bug 100](100-unpaced-doubt.md). It did not run a ledger whose ordering is the bottleneck. A second review noted, by reading only, that a wait for blocks is excused even when the load itself causes it, as when dealers are short of CPU.

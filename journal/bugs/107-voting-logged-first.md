# 107. A node could log `voting` before `caught up`

**Status: fixed.**

**Found by.** The check of the promises on real processes.

**How it showed.** The check of the promises on real processes reported that a rolled-back dealer voted before it had caught up. Its log had `voting` 7 ms before `caught up`. No vote was early: the node was at block 3263, and the last receipt before its start was of block 3261.

**Cause.** The node set the flag that lets the engine start, and wrote its log line afterwards.

**Fix.** It writes the line first.

**Tests.** `TestANodeLogsThatItHasCaughtUpBeforeItVotes` makes that line slow to write. Without the fix it printed `a node logs that it votes before it logs that it has caught up`. The check on real processes was repeated on a new seed, and that promise held.

**Cost.** None.

**Attempts to break it.** An independent review ran the test, and otherwise only read the fix. It found no hole. The flag is no longer tested and set in one step, but only one goroutine ever writes it.

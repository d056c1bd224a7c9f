# 110. The lab timed its own lock as the ledger's wait

**Status: fixed.**

**Found by.** Runs of the fault workload `siege` on one machine. The record does not say whose runs they were.

**How it showed.** Under `siege` on one machine the slowest trades waited over 30 s, and on a machine that was short of CPU many were reported as unanswered. In a run with probes, the gateways' windows stood wide open and they saved each trade in about a second, through ten seconds in which the lab counted none. The busiest and the quietest members waited alike. A dump of the load's goroutines then showed 56,847 that had their receipts, and were waiting to record them.

**Cause.** Every client recorded the end of its call under one lock, and the time was taken under that lock. When threads are often off their cores, a lock passes from one waiter to the next more slowly than trades end. The waiters also used up the load's 65,536 places in flight, so that later trades were not sent at all. A smaller queue formed for the lock of the one context that all calls shared. The ledger had no part in either.

**Fix.** A client takes the time as soon as its call returns, and leaves its entry on a stack without waiting. Whoever finds the recorder free files the entries. Each goroutine of the load has its own context. A wait still counts from when the trade was due until its receipt is verified, and no limit, workload or seed changed. The check of real-time order gets stricter, since it compares more pairs of trades.

This is one of two causes of that tail. The other is that the machine is full: see [the runs](../cost-of-the-fixes.md#the-siege).

**Tests.** Without the fix, `TestNoClientWaitsForTheRecorder` printed `a client that has its receipt waits for the recorder`. `TestTheRecorderKeepsEveryEntryInEachClientsOrder` guards the new code. The contexts have no test of their own. On 22 cores at a scale of 0.15, `siege` left 38,923 of 346,675 trades unanswered before the fix and none after it, in one run each. No later dump showed a client waiting for the recorder.

**Cost.** Two small allocations for each entry, in the lab alone.

**Attempts to break it.** An independent review read the change, and ran the recorder's and the load's tests five times under the race detector. No limit, timing, workload or seed changed. A call's end is still timed after the SDK has returned and its start from when it was due, so only the wait for the recorder has left the figures. An earlier end makes the check of real-time order and the settlement's lag stricter. `History` files whatever is left, and no check depends on the order in which trades were filed. Each goroutine's context has the load's deadline. The client that files can be kept busy by others' entries, which can only lengthen a wait that is reported. The review did not run `siege` again.

# 33. A test's second blackout could come before its first had ended

**Status: fixed.**

**How it showed.** `TestFaults/black_out_a_handover` failed once, under the race detector on six busy cores. Its two blackouts are scheduled 1.5 s apart. With the gap taken out, three runs of three on real processes failed with `all its victims were down`.

**Cause.** The lab, and not the ledger. Each fault began by the clock alone. When the first blackout overran, the second struck processes that were still dead, and the lab rightly refused to count a fault that nobody had felt.

**Fix.** A fault waits for any other that should have let go of one of its victims by then, and then for the gap that the workload gives the two. Faults that are on time, or are scheduled to overlap, are as before. The test's workload and limits are unchanged.

**Tests.** `TestFaultsThatAreScheduledApartStayApart` holds up the first blackout in simulated time, and without the fix printed `the second blackout began at 7s, want 9s; the first ended at 7.5s`. The three runs on real processes pass with the fix.

**Cost.** None.

**Attempts to break it.** None yet.

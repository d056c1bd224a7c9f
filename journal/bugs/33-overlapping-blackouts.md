# 33. A test's second blackout could come before its first had ended

**Status: fixed.**

**Found by.** A run of `TestFaults` under the race detector. The record does not say whose run it was.

**How it showed.** `TestFaults/black_out_a_handover` failed once, under the race detector on six busy cores. Its two blackouts are scheduled 1.5 s apart. With the gap taken out, three runs of three on real processes failed with `all its victims were down`.

**Cause.** The lab, and not the ledger. Each fault began by the clock alone. When the first blackout overran, the second struck processes that were still dead, and the lab rightly refused to count a fault that nobody had felt.

**Fix.** A fault waits for any other that should have let go of one of its victims by then, and then for the gap that the workload gives the two. Faults that are on time, or are scheduled to overlap, are as before. The test's workload and limits are unchanged.

**Tests.** `TestFaultsThatAreScheduledApartStayApart` holds up the first blackout in simulated time, and without the fix printed `the second blackout began at 7s, want 9s; the first ended at 7.5s`. The three runs on real processes pass with the fix.

**Cost.** None.

**Attempts to break it.** An independent review read the change. No limit, workload or seed changed. A fault is put off only while another that should have ended still holds one of its victims, and it then lasts as long as ever. Such faults wait only for earlier ones, so they cannot wait for each other. Faults in the shipped workloads that are scheduled apart are at least 5 s apart. The test passed three runs under the race detector on a busy machine.

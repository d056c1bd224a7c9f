# 113. The promise check took its own wait for a hung call

**Status: fixed.**

**Found by.** A run of the check of the promises on a busy machine, whose report its own record contradicted.

**How it showed.** In one run at 16 dealers, on a machine with about three times more work than cores, the check reported against P19 that `save by controller-14 has not returned`. Its own record shows that the call had returned, with a receipt, four seconds before that report.

**Cause.** The check's watchdog was stopped only after the call's answer had been written to the record, and thousands of calls were waiting for the record's lock as the cluster came back from a blackout. The call itself took 16 s against a deadline of 10 s, which is within the 10 s that the check allows for a busy machine. Why it overran was not established; the check's process was short of CPU, and other calls overran as much.

**Fix.** The watchdog is stopped as the call returns. Its limit is as it was, and the system is unchanged.

**Tests.** None of its own.

**Cost.** None.

**Attempts to break it.** An independent checker compared the watchdog with the first version of the check, and found it as strict. It starts at the same moment, has the same limit, and runs for the whole call. Only the writing of the answer is no longer timed, and the record already took a call's end before that. In the checker's whole run on a busy machine, calls again overran by up to 5.7 s after a blackout. The check began almost no reads in four of those seconds, although it starts them on a timer, which suggests that its own process was held up.

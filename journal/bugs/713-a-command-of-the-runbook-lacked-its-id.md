# 713. The runbook's `sealed read --receipt FILE` exited 2

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with a control.

**Cause.** The command also takes the trade's ID, which two documents left out.

**Fix.** They name it.

**Tests.** None, since only documents changed.

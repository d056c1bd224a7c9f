# 579. An old `--lost N` hid as many new write-offs

**Status: fixed.**

**Found by.** An independent tester, a model, as a lead. It was then shown on real processes.

**How it showed.** Trades were written off and accounted for. They returned, and as many others were written off. The same command exited with 0.

**Cause.** A count does not say which trades it means. While none returned, it could only grow.

**Fix.** The office posts in order, so a position does say that. `--lost-through` names the last trade that is accounted for, and any later loss fails the statement. A bare count is refused once a recovered trade lies before a lost one. Asking for the count of all that were ever lost would have needed no flag, but that count [already breaks a tie](../closed-periods.md).

**Cost.** After such a return, a statement takes one more flag. An office that was [filled again](447-a-refilled-office-forgets-a-return.md) knows of no return, so there only the flag protects, and standard error always names it.

**Tests.** `TestAnOldCountOfLostTradesHidesNoNewWriteOff`.

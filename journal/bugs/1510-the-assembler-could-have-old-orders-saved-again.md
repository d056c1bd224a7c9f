# 1510. The assembler of a new ledger could have old orders saved again

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The assembler lowered `ended_ms` by an hour. Every check passed, and the repeat of an old order got a second receipt.

**Cause.** Only the assembler's own command kept that time from being early.

**Fix.** `genesis check --terms` refuses an end before the caller's `--old-ended`. A caller that gives none knows only that the old ledger has ended by now, so the terms must then put the end no more than a minute back.

**Cost.** Most checks come later than that, and so need the flag. Within that minute an assembler could still cut off the last seconds of a ledger that ran until the check. That matters only for an order whose key was dated over nine minutes ahead.

**Test.** `TestTermsThatFollowALedgerAreHeldAgainstAPartysOwnFiles`.

# 1523. An end in the future passed every party's check

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The assembler typed 2072 for 2027 as the old ledger's end. All eight checks passed, and the new ledger refused dated keys for good.

**Cause.** `setup.CheckEnd` had only a lower bound.

**Fix.** It also refuses an end that is over ten minutes later than both the check and the party's own `--old-ended`.

**Cost.** If the old ledger is still to run for a while, every party must name its end.

**Test.** `TestTermsThatFollowALedgerAreHeldAgainstAPartysOwnFiles`.

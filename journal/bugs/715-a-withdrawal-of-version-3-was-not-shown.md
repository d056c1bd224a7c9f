# 715. Holders were not told that `allow-version 2` withdraws version 3

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with a control.

**How it showed.** The runbook called version 3 final. A later `allow-version 2` was taken all the same, and a reset then evicted no thief. Its holders had read only of a rise.

**Cause.** Any such decree replaces the last, and version 3 is in force only while it is allowed.

**Fix.** The holders' text and the runbook say so. The ledger's rule stays, since nodes of e4252846 share it.

**Tests.** `TestHoldersAreToldThatVersion3TakesEffectAtOnce` asks for that word too.

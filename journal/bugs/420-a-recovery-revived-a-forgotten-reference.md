# 420. A recovery revived a reference that had just been forgotten

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Beside `member recover --from 1`, a controller that forgets and reuses a reference got the receipt of the order before.

**Cause.** The search read the list of forgotten trades once.

**Fix.** It looks again for each trade that it would keep: at the slips, and then at that list.

**Cost.** A read of the list for each such trade.

**Tests.** `TestARecoveryRevivesNoReferenceThatIsForgottenMeanwhile`.

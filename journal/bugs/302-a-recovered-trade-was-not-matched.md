# 302. A retry missed the trade that recovery had found

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The retry saved twice if the restored roster lacked the counterparty. It was `replayed` if the backup held a slip that had been forgotten since.

**Cause.** Recovered trades were matched by the roster at hand, and only if the reference had no slip.

**Fix.** The roster in force is learnt first, and a slip that refuses an order gives way to a recovered one.

**Cost.** An outbox with recovered slips proves the tip once more for each new trade.

**Tests.** `TestAnUnaskedRecoveryKeepsATradeWithNoMarkAndNewerKeys`, `TestARestoredSlipHidesNoLaterTradeOfItsReference`.

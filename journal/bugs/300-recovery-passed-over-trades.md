# 300. Recovery passed over trades, and a retry saved them again

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** In four ways: a trade that binds nobody, one that is written off, and one with no mark in a search that was unasked, or was resumed.

**Cause.** A search kept only some of what it found, and then stamped the ledger's end.

**Fix.** Every recovery keeps everything. A written-off trade is read again before each new reference, which is refused while it cannot be.

**Cost.** After a write-off, a restored member needs its operator. A copied profile refuses the repeat of a trade that had no reference.

**Tests.** `TestARecoveredTradeThatBindsNobodyKeepsItsReference`, `TestAnUnaskedRecoveryKeepsATradeWithNoMarkAndNewerKeys`, `TestATradeThatReturnsFromAWriteOffGetsItsReferenceBack`.

# 1506. Without a quorum, a lost audit key stopped settlement again

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Trades under a lost audit key were written off. With two of four dealers left, `settle` gave only the trades before them.

**Cause.** Only a proven tip could show that no grant carried the key, and a tip takes a quorum.

**Fix.** If there is no quorum, and a sealed registry has no box of the key, its trades count as unavailable. They then take the path of trades whose columns are lost: those that are written off become gaps once every gateway has failed.

**Cost.** Gateways that all withhold the tip can make a written-off trade look written off after its key has come back. They could do that already by withholding columns.

**Test.** `TestSettlementPassesALostAuditKeyWithNoQuorum`.

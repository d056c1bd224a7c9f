# 507. An urge that could not be sealed spoilt every proposal

**Status: fixed.**

**Found by.** An independent tester, a model, in an attack on [urgent renewals](../urgent-renewals.md). No release had the fault.

**How it showed.** One dealer of four refused urges, because it ran e4252846 or had followed the founding with that build. Another was reset, and could not vote. Saves took 1 to 6 s in place of 0.2.

**Cause.** Every other proposer added the urge, so only the refusing dealer's turns gave a block.

**Fix.** Dealers urge for 3 s, and then for one second in thirty. `propose allow-version 3` also refuses beside a silent dealer. A node that followed the founding with e4252846 votes for urges once that decree is enacted.

To have new builds vote for any valid urge was rejected: a lying operator could then stop the earlier nodes in the middle of an upgrade.

**Cost.** If the first 3 s pass without a block of an honest proposer, the renewal waits for a later moment.

**Tests.** `TestAnUrgeThatIsNotSealedIsLeftOutOfMostProposals`.

# 1983. One hung office let a cancelled offer pass

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With the first of two offices frozen, `sealed deal accept` accepted an offer that another copy of the profile had cancelled, although the second office would have said so.

**Cause.** The question of [1649](1649-another-copy-accepts-a-cancelled-offer.md) had one second for all offices, and a call leaves a hung office only after three.

**Fix.** Each office in turn has its own second, and all together at most a third of the command's timeout. That also passes an office which takes the call and is behind the ledger.

**Cost.** Each hung office holds the command up for a second.

**Test.** `TestAHungOfficeLeavesTheNextItsTimeAndTheAcceptanceMostOfIts`.

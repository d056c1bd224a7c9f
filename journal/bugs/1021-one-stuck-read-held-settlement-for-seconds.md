# 1021. One stuck read held settlement up for seconds, and other gateways served it as one of the crowd

**Status: fixed.**

**Found by.** `crest` on the grid, where an office took in 13,000 deals a second with a third of its cores idle. The causes were found by reading, and the first was then shown in simulated time.

**Cause.** A stream yields in order. It hedged a stuck read after 1 s at the earliest, and after 10 s if the latest answer had been slow, which it took for a slow link.
It also showed its grant only with calls for blocks. Its reads go to all gateways in turn once answers are slow, and there they waited for turns and were shed like any member's.

**Fix.** An entry that later ones have overtaken is hedged after twice the median time, and every read of a stream claims the grant. [The journal](../office-intake.md#the-stream) has the figures.

**Tests.** `TestAnEntryThatIsOvertakenIsHedgedWithinHalfASecond`, `TestEachReadOfASettlementClaimsItsGrant` and `TestAReadClaimsAGrantAsAPageDoes`.

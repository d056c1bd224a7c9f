# 221. A gateway that was short of CPU saved a third of what it could

**Status: fixed.**

**Found by.** `make test-collapse SCENE=cpu`, in which gateways and dealers share one core.

**How it showed.** At twice the capacity, receipts fell to 30% of it for 10 s, and stayed at about half. No trade was lost.

**Cause.** Each step of a batch waited in Go's run queue behind new calls, and the window took that for a queue at the dealers. Meanwhile every member dialled other gateways, which were no quicker.

**Fix.** New calls take turns, after work in progress. A gateway that is slow itself delays or declines the connections of hedges and detours ([the design and its trials](../turns-and-fallbacks.md)).

**Tests.** `TestWorkInProgressPassesACrowdOfNewCalls`, `TestATurnLastsUntilItsConnectionIsReadDry`, `TestAFallbackThatIsNoLongerNeededCostsNoCallAndNoConnection`, and the scene.

**What remains.** The scene saved 87% and 75% in its two runs since, so it does not yet hold its 80%. [Known issues](../../docs/known-issues.md) has a row for that.

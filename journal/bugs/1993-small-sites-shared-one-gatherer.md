# 1993. Dealers at small sites could all share one gatherer

**Status: fixed.**

**Found by.** An independent tester, a model, by a unit test. It was in no release.

**How it showed.** With three signers at one site, and the other 40 at sites of one or two, a gateway named one [gatherer](../gatherers.md) for all.

**Cause.** Each site's share of gatherers was rounded by itself, to none for a small site, and its signers were then counted nowhere.

**Fix.** Sites that are too small for a gatherer count together, with the dealers that have no site.

**Cost.** None.

**Tests.** `TestSitesTooSmallForAGathererCountWithTheRest`.

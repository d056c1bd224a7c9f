# 575. A standby that was cut off said that it was ready

**Status: fixed.**

**Found by.** An independent tester, a model, as a lead. It was then shown on real processes.

**How it showed.** Its packets were dropped while trades were saved. After 20 s `/readyz` gave 200.

**Cause.** Only a dealer's links were looked at. A standby that hears of no block knows of no gap.

**Fix.** A standby goes by the statuses that dealers give its audits. It is in touch while it reaches the height of one that is stocked, or of any once a threshold have answered. Its feeder's answers would not do, since a pool may be cut off together. After 15 s without that it is not stocked, until it also has the columns that it missed.

**Cost.** A standby that has had no such word for 6 s asks one dealer a second. A pool that is cut off with its dealer takes 30 s to say so. A dealer of e4252846 never notices ([584](584-a-standby-believes-an-earlier-dealer.md)).

**Tests.** `TestAStandbyThatIsCutOffIsNotReady`. `TestAStandbyStaysReadyBesideDealersThatAreDeadOrNotReady` guards against false alarms.

# 1655. An earlier build's offer was not pledged when it was repeated

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An offer of 0.4.0 was repeated after the upgrade. The agent then lost its folder, and signed another price under the key, so 8,000 Wh were billed for 4,000.

**Cause.** A stored offer was returned as it was, and only new ones were pledged.

**Fix.** The record says whether its key is pledged, and a repeat pledges one that is not. The pledge names the offer's own expiry, so a request that would get another one after a lost disk is refused. [1656](1656-an-earlier-builds-offer-has-no-pledge.md) is what is left.

**Cost.** The first such repeat saves a trade. In an outage it waits for 3 s, and then gets its offer all the same.

**Test.** `TestAnEarlierBuildsOfferIsPledgedWhenItIsRepeated`.

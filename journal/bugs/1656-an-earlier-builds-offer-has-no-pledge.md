# 1656. An earlier build's offer that is never repeated has no pledge

**Status: open.**

**Found by.** A model, by reading, while it fixed the repeated case.

**How it showed.** An agent of 0.4.0 signs an offer, is upgraded, and loses its folder. It then signs other terms under that key, and both deals can be accepted.

**Cause.** A pledge is saved under the offer's key, and the earlier build's record holds only a hash of that.

**What was tried.** A repeat brings the key, and now pledges it ([1655](1655-an-earlier-builds-offer-was-never-pledged.md)). Pledging under the offer's nonce would need no key, but such a pledge has no date. Every new offer would then have to look it up, which is the read from disk that dated keys spare the dealers. That was not built.

**Test.** `TestAnEarlierBuildsOfferThatIsNeverRepeatedKeepsItsKey`, which is expected to fail.

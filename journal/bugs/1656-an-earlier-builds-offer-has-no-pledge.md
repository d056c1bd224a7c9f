# 1656. An earlier build's offer has no pledge

**Status: open.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An agent of 0.4.0 signs an offer, is upgraded, and loses its folder. It then signs another price under that key, and 8,000 Wh are billed for 4,000.

**Cause.** A pledge is saved under the offer's key, and the earlier build's record holds only a hash of that.

**What was tried.** A repeat brings the key, so one fix pledged the offer then. That cured only the offers that are repeated before the loss, and made a repeat save a trade, which the tests of the stored ledgers forbid. It was undone.
Pledging under the offer's nonce would need no key, but such a pledge has no date. Every new offer would then have to look it up, which is the read from disk that dated keys spare the dealers. That was not built.

That look-up could be kept to keys with no time, and to those from before the agent's start. The pledges are the greater cost. An expired offer may have been accepted, so the upgrade would save a trade for each offer that the agent has ever signed, which is 35,000 for a year of one each quarter of an hour.
Pledging only the open ones would cover the offers of the last 15 minutes before the upgrade. Neither helps a folder that is lost before the new build has run on it, and [nothing can](../an-offers-fate.md#can-a-sound-agent-do-without-it). So this was not built either.

**Test.** `TestAnEarlierBuildsOfferKeepsItsKey`, which is expected to fail.

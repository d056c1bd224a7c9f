# 1650. A gateway could tell an offer's fate, and a false office could call any offer accepted

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `GET /v1/offers/{deal}` sent gateways 527 bytes for an open offer, and 785 for an accepted one. By reading, an office could name a stranger's trade as the acceptance to a member that has lost a key.

**Cause.** Only an accepted offer has its trade fetched from the office, which begins with a proof of the tip. A trade that the member cannot read passed for the acceptance.

**Fix.** The agent proves the tip a second time in either case, and both now send 785 bytes. An unreadable trade makes the state `unknown`.

**What is left.** A trade of an epoch that the agent has not followed is confirmed by the dealers, and one whose proof the office has dropped is read through a gateway. Both show that the offer was accepted.

**Cost.** One more proof of the tip for an offer that nobody has accepted.

**Test.** `TestAGatewaySeesTheSameCallsWhateverAnOffersFate`.

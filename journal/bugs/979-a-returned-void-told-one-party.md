# 979. A void that returned from a write-off told only one party

**Status: fixed.**

**Found by.** A tester, a model, who read the fix of [972](972-a-watch-sees-half-a-void.md), and then ran it against a real office in a test.

**How it showed.** A member had heard its own half of a void. The other half was written off before the office read it, and was recovered later, which ended the deal.
Neither the member's open watch nor a new one said so, and the deal seemed to stand for good.

**Cause.** The office amends a void when the stream passes the other half. A trade that returns is not passed again, and went only to its own parties.

**Fix.** With a void that returns, or that lies in a written-off span, the office also sends the deal's other voids as returned. A watch gives such a void a second time if it has become whole since the first.

**What is left.** A member that connected only after the proof of its own half had expired was not told, until [1396](1396-an-expired-void-was-not-amended.md).

**Tests.** `TestAWatchLearnsThatAVoidIsWholeWhenItsOtherHalfReturns`, both of whose cases failed without the fix, and `TestAFeedShowsAVoidAsWholeOnceItsOtherHalfHasReturned` for the agent.

# 1706. A repeated offer did not hold a page's time

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it showed.** An acceptance was written off, and the agent's folder was lost. The controller polled its inbox, and then repeated the offer. The page's time passed the expiry, which says that the offer has lapsed, while `GET /v1/offers/{deal}` said `unknown`.

**Cause.** The agent remembered for good that no offer of its own was open during a loss, on the ground that a later offer did not exist then ([1648](1648-a-watch-does-not-know-what-its-office-lacks.md)). A repeated offer is older than its note.

**Fix.** The notes own that memory, and each new note is held against the known losses. Forgetting it at each note would have read every note again for each offer.

**Cost.** One comparison for each loss and offer. An offer that only a lost folder knew holds no time until it is repeated.

**Test.** `TestAnOfferThatIsRepeatedAfterALossHoldsThePagesTime`.

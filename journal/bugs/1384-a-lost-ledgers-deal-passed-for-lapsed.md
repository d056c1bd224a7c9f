# 1384. A new ledger's agent said that a deal of the lost ledger had lapsed

**Status: fixed.**

**Found by.** An independent tester, a model, by reading and then on real processes.

**How it showed.** An offer was accepted, and its ledger was then lost. On the ledger that followed, `GET /v1/offers/{deal}` called it `lapsed`, which is final, though the salvaged books bill it.
By reading, the agent would also have stopped counting it towards `max_wh_per_quarter`. So a controller could have sold that energy again.

**Cause.** The new office has no acceptance of it, and a deal's ID does not show its ledger.

**Fix.** An offer with no acceptance is `unknown` if it had expired when the predecessor ended. The agent goes on counting such a deal.

**What is left.** An old offer that was still open when the new terms were assembled cannot be told from a new one, and a watch knows only its own ledger. [The guide](../../docs/salvage.md#6-move-the-members) says so.

**Test.** `TestAnOfferLapsesOnlyIfNothingCanHaveAcceptedIt`. The fix was also run once on real processes, beside a new offer that did lapse.

# 681. An acceptor's fast clock expired an open offer for good

**Status: fixed.**

**Found by.** An independent tester, a model, by reading. It then showed on real processes.

**How it showed.** With a clock five minutes fast, `deal accept` called an offer of two minutes `expired_offer`. It still did once the clock was mended.

**Cause.** The acceptor judged by its own clock, and [made that verdict durable](306-an-offer-was-called-expired-and-then-saved.md). Only makers went by [the ledger's time](417-offers-went-by-the-wrong-clock.md).

**Fix.** If this machine's clock says that an offer has expired, `Member.Now` decides. It is asked after the ledger has answered for an earlier acceptance, or an outage of two seconds would leave the verdict to the clock again.

**Cost.** For each expired offer, a second look-up, and an empty block on an idle ledger. Idle dealers of e4252846 seal none, so there the clock still decides, after 2 s. So it does if the ledger falls silent for just those seconds. Nothing is sent after that refusal, so it makes no second deal.

**Test.** `TestAFastClockCallsNoOpenOfferExpired`. On processes it was also run with the gateways paused for the first 5 s.

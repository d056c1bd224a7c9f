# 851. One key accepted two offers

**Status: fixed.**

**Found by.** An [independent tester](../testing-order-keys.md), a model, on real processes.

**How it showed.** A caller retried its purchase `buy-17` with a fresh offer. The agent answered 200 twice, and both deals were owed. Release d4cfc1f8 had answered `replayed`.

**Cause.** An acceptance dropped its caller's key unless that was dated, and was saved under a key that followed from the offer.

**Fix.** An acceptance is saved under whichever key its caller gives.

**Tests.** `TestAnAgentAcceptsOneOfferUnderAKey`.

# 1631. An offer that outlived its lost ledger was called lapsed

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An offer was accepted, and its ledger was lost while it was still open. The new ledger's agent said `lapsed`. A watch said so of any old offer.

**Cause.** [The first fix](1384-a-lost-ledgers-deal-passed-for-lapsed.md) went by the deadline, and `News.Lapsed` never looked at the offer's ledger.

**Fix.** An offer lapses only if it is known to be for this ledger. A watch has the offer, and the agent notes each one that it signs.

**Cost.** On a ledger that follows a lost one, the agent says `unknown` of an expired offer that it has not signed itself.

**Test.** `TestAnOfferLapsesOnlyIfNothingCanHaveAcceptedIt` and `TestAnOfferDoesNotLapseAtAnOfficeThatLacksATradeOfItsLife`.

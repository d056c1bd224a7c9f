# 1642. One key accepted two offers

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An offer had been accepted with no key. A repeat under `buy-17` got that receipt, and then another offer under `buy-17` was saved too.

**Cause.** The answer left the caller's key empty.

**Fix.** The offer is saved under the caller's key as well, before the earlier receipt is returned. Answering `replayed` was tried first, and broke the repeat of 0.3.0's acceptances. See [the journal](../an-offers-fate.md).

**Cost.** One trade, which adds nothing, for each second key.

**Test.** `TestAKeyThatIsToldOfAnEarlierAcceptanceAcceptsNoOtherOffer` and `TestTypeScriptAcceptsAnOfferOnce`.

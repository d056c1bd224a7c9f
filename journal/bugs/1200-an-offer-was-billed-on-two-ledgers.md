# 1200. A repeated offer was billed on a lost ledger and on the one that follows it

**Status: fixed.**

**Found by.** An independent tester, a model, by reading and then on real processes.

**How it showed.** A program made two offers on a ledger, and both were accepted. After the ledger was salvaged it made them again on the next one, as it would after any lost answer. Both were accepted again,
and the two statements together had 154 Wh for 77. One offer came from `deal.ProposeOnce`, under a key that was dated by its delivery, with an expiry of its own. The other came from `deal.Propose`, with its caller's nonce.
A third, under a key with no time, was refused as it should be. The TypeScript client had the first fault too, and by reading so had the agent. The command had neither.

**Cause.** A new ledger takes a key for new if it is dated over ten minutes after the old one's end, because no order could be saved under it before. But an offer is not saved under its key, and its key's time was checked only if it named no expiry.
And a caller's nonce, which 0.3.0 documents as the way to repeat an offer, met no check at all.

**Fix.** No offer is made under a key that is dated ahead. A ledger that follows another refuses a caller's nonce as `lost_key`.
An offer makes no call, so its key is judged by its maker's clock. A maker that has never learned the ledger's time, and whose clock is fast by more than the time until the new terms are assembled, stayed exposed until [1392](1392-a-fast-clock-billed-an-offer-on-two-ledgers.md).

**Tests.** `TestNoOfferIsMadeUnderAKeyThatIsDatedAhead`, `TestTypeScriptAndGoMakeOneOfferUnderAKey` and `TestAKeyThatThePredecessorMayHaveSavedIsRefused`.

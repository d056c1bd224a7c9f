# 1630. An offer that another key had accepted was called expired

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An offer was accepted under a dated key. After its expiry a repeat with no key, or under a second key, got the final `expired_offer`, though the deal was billed. `bad_offer` did the same after the maker's key was replaced.

**Cause.** The SDK proved only the caller's key and the offer's own key empty. Any other key can accept the offer too.

**Fix.** Both SDKs ask an office before either refusal, and read the trade that it names. Without an office that lacks nothing, the error is `unavailable`, which is not final. See [the journal](../an-offers-fate.md).

**Cost.** A refused acceptance takes two more proofs of the tip and a call to an office. One that is saved in time takes nothing more. A member with no office, such as a page, never gets `expired_offer` for an acceptance.

**Test.** `TestAnOfferThatAnotherKeyHasAcceptedIsNeverRefused`, `TestNoOfferIsCalledExpiredWithoutTheWordOfAnOfficeThatLacksNothing` and `TestTypeScriptRefusesNoOfferThatIsAccepted`.

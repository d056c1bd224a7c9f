# 853. A saved deal was called expired

**Status: fixed.**

**Found by.** An [independent tester](../testing-order-keys.md), a model, on real processes.

**How it showed.** A taker lost the answer to its acceptance. The maker replaced its key and signed the same offer again. The taker's repeat, under the same dated key, got `bad_offer`, and after the deadline a final `expired_offer` with no receipt, though the deal was owed. A taker that had lost its own secret key got the same false answer.

**Cause.** The check of the offer's signer was in the order's `Body`, which also judges a saved trade, and its error was taken to mean an empty slot. A look-up that ended in `lost_key` was taken for an absence too.

**Fix.** The signer is checked only before a new draft, and only a proven absence lets an offer be called expired.

**Tests.** `TestASavedDealIsNotRefusedWhenItsMakerSignsItAgain`.

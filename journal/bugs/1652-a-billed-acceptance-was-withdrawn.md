# 1652. An acceptance that had got its receipt was withdrawn with 204

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** After an offer's expiry, a second key got the first key's receipt. That request was repeated in an outage and withdrawn. The answer was 204, though the deal was billed and the key still got 200.

**Cause.** Such a key holds a late copy of the acceptance. A withdrawal took every late acceptance for the end of its key, and never asked about the offer's fate.

**Fix.** A withdrawal that finds an acceptance which does not count asks an office, as a repeat does, in Go and in TypeScript. If another key has accepted the offer, the answer is `replayed` with that receipt, which the agent calls `too_late`.

**Cost.** Only that withdrawal needs an office. With none it gets `unavailable`.

**Test.** `TestAKeyThatWasGivenAnotherKeysReceiptIsNotWithdrawn` and `TestTypeScriptAcceptsAnOfferOnce`.

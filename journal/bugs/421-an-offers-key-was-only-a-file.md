# 421. An offer's key was only a file

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading.

**How it showed.** After a lost disk, a repeat signed a second offer. Old terms stayed on disk in the clear. The same instant in another time zone was `replayed`.

**Cause.** The nonce was random, and the file held the whole offer and a hash of the request's text.

**First fix.** The nonce is derived from the key, so a request that gives `expires` is always one deal. A repeat is known by the stored signature, so the terms are erased within an hour of the expiry.

**What the first fix left.** The default expiry is part of a deal's ID, and an offer is on no ledger, so nothing can bring it back. Counting one deal for each nonce would change the verdict on saved trades. Requiring `expires` would break the documented request.

**What the first fix cost.** The agent reads `agent/keys` each hour. An earlier build calls the repeat of an erased offer `replayed`.

**Fix.** A dated key gives the default expiry, and the nonce [takes no seed](761-an-offer-doubled-after-a-new-key.md), so a repeat is one deal with no file. A key with no time and no `expires` is [dated by the ledger](../outbox-queue.md#an-offer-whose-key-has-no-time).

**Tests.** `TestAnAgentSignsOneOfferWithNoExpiryAfterALostDisk`, `TestOnlyAGoodOfferSavesAPledge`, `TestAnAgentSignsOneOfferForAKey` and `TestAnAgentErasesTheTermsOfAnExpiredOffer`.

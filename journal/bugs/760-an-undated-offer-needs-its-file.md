# 760. An offer with no time and no expiry depends on its file

**Status: a limit.**

**Found by.** The developer, a model, while closing [421](421-an-offers-key-was-only-a-file.md).

**How it showed.** The agent signs an offer under a key such as `auction-9`, with no `expires`. Its folder `agent/keys` is lost, and the repeat is a second deal.

**Cause.** The expiry is part of a deal's ID, and neither the request nor the ledger holds the time of the first attempt.

**Weighed, and not built.** Refusing such a request would break the documented examples of earlier releases, which make exactly it. `deal.ProposeOnce` is new, and does refuse it. An expiry that follows from the delivery would leave offers open for months. Dating the key by a trade on the ledger would make an offer save something, and fail in an outage. Give a dated key or `expires`.

**Tests.** `TestAnAgentSignsOneOfferWithNoTimeAtAllAfterALostDisk` is expected to fail.

# 1633. An earlier release's offer that expires after 2106 was called lapsed

**Status: fixed.**

**Found by.** A reviewer, a model, by reading.

**How it showed.** The agent said `lapsed` of an offer that could still be accepted.

**Cause.** It took the deadline from the deal's ID, which holds 32 bits of it.

**Fix.** The agent notes each offer's deadline, and makes those notes once from `agent/keys` for the offers of earlier builds. An offer of which it has no record still goes by its ID.

**Cost.** One file, which is not synced, for each offer.

**Test.** `TestAnEarlierBuildsOfferThatExpiresAfter2106IsOpen`.

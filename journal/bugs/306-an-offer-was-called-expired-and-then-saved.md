# 306. An offer was called expired, and then saved as a deal

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With a fast clock, a repeat said that a new offer was needed while the first call waited for a gateway.

**Cause.** The first call had no slip yet, and nothing stopped it.

**Fix.** `Outbox.Expire` takes the slip's name before the refusal is given. The agent answers a queued request by its entry.

**Cost.** A file of 86 bytes for each expired offer.

**Tests.** `TestAnOfferThatWasCalledExpiredIsNeverSent`.

# 429. A cancellation ignored the expiry in its body

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An offer to cancel that was meant for 5 s stayed open for 15 minutes.

**Cause.** The agent read `expires` from the query alone, though an offer takes it in the body.

**Fix.** It takes either.

**Cost.** A body with other fields is refused.

**Tests.** `TestACancellationTakesItsExpiryFromTheBodyToo`.

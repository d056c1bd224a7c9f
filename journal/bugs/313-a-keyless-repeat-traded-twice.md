# 313. A repeat with no key traded twice

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading.

**How it showed.** The guide says to repeat a request after 202. With no `Idempotency-Key` that was a second trade.

**Cause.** The agent chose a new key each time.

**Fix.** The equal request is `replayed`, and names the first one's key, until that has been asked for its outcome. Requiring a key would break every caller that never repeats. A caller with no key that gets no answer at all still cannot repeat safely.

**Cost.** A second equal trade in an outage needs a key.

**Tests.** `TestOnARunningCluster/outage`.

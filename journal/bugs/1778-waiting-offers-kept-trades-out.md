# 1778. In an outage, waiting offers kept trades out of the outbox

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** The gateways were down, and a controller posted 70 offers under keys with no time. A trade with `wait=0` then got its 202 only after 27 s.

**Cause.** An offer waited for the ledger while it held one of the agent's 64 places for requests.

**Fix.** It moves among the 128 callers that wait before it asks the ledger. By reading, offers beyond those still keep their places.

**Test.** None holds this. On real processes the same trade got its 202 at once, in one run.

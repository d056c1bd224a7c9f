# 1653. New offers in an outage kept repeats and trades out

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With the gateways cut off and 100 new offers waiting, the repeat of a stored offer took 28 s. With 200, so did a trade with `wait=0`.

**Cause.** All keys shared 64 locks, which was harmless until an offer held one while it waited for its pledge. Requests that waited for a lock kept their places in the limiter, and so did a pledge that found no room among the waiting requests.

**Fix.** Each key has a lock of its own. A request that waits for that lock or for its pledge moves among the waiting requests. If there is no room, it waits for one second, and then gets 503.

**Cost.** While 128 requests wait, a new offer whose pledge takes over a second must be repeated.

**Test.** `TestOffersThatWaitForTheLedgerKeepNoOtherRequestOut`.

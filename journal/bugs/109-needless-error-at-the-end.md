# 109. `settle` and `find` can fail although they have reached the proven end

**Status: open.**

**How it showed.** A review of the fix of [bug 108](108-stream-misses-its-end.md) had the proof of the end come while a request for the next page was under way. If the gateway then went down, `Find` yielded every trade and ended with `unavailable`. If the quorum fell silent, it ended with `unconfirmed`. It takes a real outage at that moment, and gives no wrong answer.

**Cause.** A request for a page that is under way does not notice that the end has been proven.

**Fix.** Not yet attempted. The proof of the end should end that request.

**Tests.** `TestAStreamEndsOnceItsEndIsProvenThoughItsGatewayThenFails` is expected to fail, with `the stream had every trade and the proof of the end, and failed`.

**Cost.** None so far.

**Attempts to break it.** There is no fix to break.

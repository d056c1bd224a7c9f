# 109. `settle` and `find` can fail although they have reached the proven end

**Status: fixed.**

**Found by.** An independent review of the fix of [bug 108](108-stream-misses-its-end.md).

**How it showed.** A review of the fix of [bug 108](108-stream-misses-its-end.md) had the proof of the end come while a request for the next page was under way. If the gateway then went down, `Find` yielded every trade and ended with `unavailable`. If the quorum fell silent, it ended with `unconfirmed`. It takes a real outage at that moment, and gives no wrong answer.

**Cause.** A request for a page that was under way did not notice that the end had been proven.

**Fix.** The proof of the end now ends that request, if the stream has the block that it names. A request that fails counts as an error only if the stream still lacks a block. The TypeScript client has no streams.

**Tests.** `TestAStreamEndsOnceItsEndIsProvenThoughItsGatewayThenFails` has the gateway refuse, lose its quorum, and hang. Without the fix each case printed `the stream had every trade and the proof of the end, and failed`.

**Cost.** None.

**Attempts to break it.** An independent review looked, by reading, for a stream that now ends early or hides an error, and found none: an error is dropped only once the walk has the block that was proven to be the last. It ran the test 30 times under the race detector, without a failure. The test's first case and its limit are as they were.

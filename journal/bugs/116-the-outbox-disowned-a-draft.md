# 116. The outbox disowned its caller's draft, and one sale was saved several times

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes at 555d518.

**How it showed.** A controller put the time of day in the body that it gave to `SubmitTo`. The first call with a new reference returned `replayed`. The guide said to use a new reference, which was refused too. Each refusal left a draft, and `Flush` saved all three.

**Cause.** The outbox wrote the draft, and then called the body again to see whether the draft was the caller's. It also took a body that returned an error for a different trade.

**Fix.** A call never compares a draft that it has just made. A body that gives other bytes in two calls in a row is refused as `malformed` before anything is kept. If the body returns an error at a retry, so does the call. The guide states the rule, and `replayed` says that the first trade stands.

A body that changes only between a call and its retry is still `replayed`, since nothing tells it from another trade. TypeScript has no outbox.

**Tests.** Without the fix, all three cases of `TestAnOutboxNeverDisownsItsCallersDraft` printed `replayed`, and the first also `a trade that was refused left 1 drafts to be saved`. On real processes the first case now ends as `malformed`, with no trade on the ledger.

**Cost.** None. The body is still called twice for a new trade.

**Attempts to break it.** An independent tester ran three processes at a time on one outbox, on real nodes, and killed each at a random moment, 120 in all. They made 7,322 calls with short deadlines, for the same references. The bodies were fixed, held the time in nanoseconds or in seconds, failed at random, or reused a buffer. After `Flush`, 641 references were saved, none twice, and every receipt stood. Nothing that was refused as `malformed` was saved. Only the bodies with the time in seconds were called `replayed`, as admitted above.

# 176. A stream whose time ran out could end with no code

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes at 6ccef66.

**How it showed.** Under kills and pauses, a Go `Find` or `Settle` ended 7 times with a bare `context deadline exceeded`, whose code is `internal`. P19 promises a stable code, which here is `unavailable`. No trade was skipped.

**Cause.** By reading, a stream that took room in its window after its context had ended passed on the context's own error. The tester's seven cases were not traced to that line.

**Fix.** That error is now `unavailable`, and still wraps the context's.

**Tests.** `TestAStreamThatRunsOutOfTimeWaitingForRoomIsUnavailable` tests that step alone, and fails if it returns the bare error.

**Cost.** None.

**Attempts to break it.** An independent tester ran streams with short deadlines on real processes, under kills and pauses. Before the fix 8 of 642 ended with the code `internal`, and after it none of 548 did.

A second tester ran the case that first showed it, under 19 kills and pauses, and short deadlines under 15 more. All 901 streams that failed had the code `unavailable`.

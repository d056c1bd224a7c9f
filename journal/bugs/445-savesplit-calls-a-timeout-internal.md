# 445. `SaveSplit` called a timeout `internal`

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** 24 calls ended with a bare `context deadline exceeded`.

**Cause.** It makes its one attempt outside the race, which gives timeouts their code.

**Fix.** The error is `unavailable`, and still wraps the context's.

**Tests.** `TestASplitThatGetsNoAnswerIsUnavailable`.

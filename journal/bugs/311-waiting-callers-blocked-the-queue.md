# 311. Waiting callers kept new requests off the agent's disk

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** In an outage, with 64 callers waiting, a request with `wait=0` got no answer.

**Cause.** A caller kept its places while it waited.

**Fix.** After a second it moves to 128 places for waiting. If those are full and attempts fail, it gets its 202 early.

**Cost.** Up to 2 MB more of bodies.

**Tests.** `TestCallersThatWaitKeepNoRequestOffTheAgentsDisk`.

# 556. A request with no key is traded twice if its answer is lost

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading.

**How it showed.** On real processes, a caller hung up on its 200 unread, and its repeat was a second trade.

**Cause.** [The guard](313-a-keyless-repeat-traded-twice.md) covered only requests that were still queued.

**First fix.** The agent follows each such answer. If it dies before writing one, or the caller resets the connection, an equal request is `replayed` for ten minutes, with `saved_as`.

**What the first fix left.** An answer that the caller or a proxy has read and then lost looks like any other. So does one that goes unread after the agent has closed the connection. Requiring a key, or refusing every equal request, would cure that. Both break callers that post equal trades on purpose, as the agent's own test of its footprint and two testers' loads do.

**What the first fix cost.** An empty file, which is not synced, for each request with no key. A caller that reads only the start of a receipt may be taken for one that lost it.

A test of the first fix failed once in 40 runs, because a forked child kept the caller's socket open, so that it had not hung up yet. It failed in 111 of 400 runs beside forks, and in none of 400 without.

**Fix.** The agent refuses a trade or an offer with no key. That breaks callers that gave none, and deletes all the code that followed answers.

**Tests.** `TestAnAgentRefusesAnOrderWithNoKey`.

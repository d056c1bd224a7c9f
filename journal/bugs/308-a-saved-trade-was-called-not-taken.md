# 308. The agent hid that a trade was saved

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** On a full disk a repeat got 507. In an outage it got 503 after 30 s, with no `saved_as`.

**Cause.** Neither error asked the outbox.

**Fix.** A request that may be saved is answered without the queue, within its wait or 3 s, and names its trade.

**Cost.** None.

**Tests.** `TestAnAgentThatCannotQueueStillAnswersForASentTrade`.

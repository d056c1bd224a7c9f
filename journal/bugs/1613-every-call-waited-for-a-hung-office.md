# 1613. Every call waited for a hung office before it asked the next

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The first of two offices was paused. Each statement, listing and offer's fate took 10 to 20 s. An agent that had just started waits 5 s for its list of deals, and so signed an offer past its limit.

**Cause.** A hung office takes the connection, and only the dial was held to 3 s. The handshake had 10 s more, and no call remembered where the last one was answered.

**Fix.** The 3 s cover the handshake. A client begins at the office that answered last, and the agent passes that on from one client to the next. An office that is only busy must not be lost to that limit, so if all others fail it gets one more try, with the whole wait.

**Cost.** If every office hangs, a call fails 3 s later than it did. Calls stay with an office of a higher `priority` until that fails, as watches do.

**Test.** `TestCallsLeaveAnOfficeThatHangsOrCannotConfirmAndStayWithTheNext`.

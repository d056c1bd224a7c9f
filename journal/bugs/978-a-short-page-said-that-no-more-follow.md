# 978. A short page of the agent's said that no more trades follow

**Status: fixed.**

**Found by.** A tester, a model, who had not written the code, on real processes.

**How it showed.** `GET /v1/inbox?after=0&wait=0` gave two of five old trades, with `more` false. Its cursor was right, but a caller that asks until `more` is false stopped there.

**Cause.** A page is cut as soon as a new watch has given anything, and `more` said only whether the page was full.

**Fix.** `more` is also true until the watch has caught up.

**Tests.** `TestAPageSaysThatMoreFollowUntilTheWatchHasCaughtUp`.

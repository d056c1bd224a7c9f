# 312. New trades waited behind the backlog, and a burst outgrew the agent's memory

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Four of five new trades went behind 200 old ones. 9,000 requests at once took 72 to 93 MB.

**Cause.** A new request got a goroutine at once, or else the end of the backlog.

**Fix.** At most 32 first attempts run. Requests of the last 10 s take their places as they end.

**Cost.** An outage's last 10 s of requests leave together, after the first receipt.

**Tests.** `TestNewTradesThatComeTogetherPassTheBacklog`, `TestABurstRunsNoMoreAttemptsThanCanSend`.

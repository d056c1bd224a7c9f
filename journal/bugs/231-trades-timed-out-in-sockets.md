# 231. Trades timed out in the sockets of a gateway that was short of CPU

**Status: fixed.**

**Found by.** `TestOverload`, in which 1.1 to 3.1% as many attempts ended as `unavailable` as were told when to return. It allows 1%.

**Cause.** A process with many members has 512 calls on each connection. The gateway saw only the wait for one turn, and such a backlog took several, so calls reached their 15 s while the window stood open.
Each refusal also cost the check of a token, and each refused member went to every other gateway for nothing.

**Fix.** A trade is refused for its own wait, before its token is checked, and a large backlog keeps its turn. A detour to a gateway that is shedding the process's other members costs an earned token. [The journal](../waits-in-sockets.md) has the trials.

**Tests.** `TestATradeThatHasWaitedTooLongForCPUIsRefused`, `TestACallsWaitCountsTheBacklogBeforeItAndNoSilence`, `TestALargeBacklogKeepsItsTurnThoughItsSocketRunsDryForAMoment` and `TestAProcessWithManyMembersDetoursOnlyToGatewaysWithRoom`.

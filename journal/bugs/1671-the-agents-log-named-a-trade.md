# 1671. The agent's log named a trade

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** Each outage logged the ID of a trade that was in doubt, which ties the member to a position on the ledger.

**Cause.** The log took the SDK's whole error, which names the trade for its caller.

**Fix.** The log takes only the cause.

**Test.** `TestTheLogOfAnOutageNamesNoTrade`.

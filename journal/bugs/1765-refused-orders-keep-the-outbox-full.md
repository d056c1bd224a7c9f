# 1765. Refused orders keep the outbox full

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** An outage filled an agent's outbox with 10,000 orders to a wrong name. After the outage every new order got `no_room`. In one run all 10,000 had failed. In the other only 76 failed in 60 s, despite `--drain-rate 1000`.

**Cause.** `Outbox.put` counts failed entries towards `MaxQueued`, and only a `DELETE` of each removes them. `queue.noteResult` clears its count of failures only on a receipt, so refusals keep the pace of an outage.

**Fix.** None yet, and none was tried. Failed entries should have a bound of their own, and a proven refusal should end the outage. The test shows only the pace.

**Test.** `TestARefusalByTheLedgerEndsAnOutage`, which is expected to fail.

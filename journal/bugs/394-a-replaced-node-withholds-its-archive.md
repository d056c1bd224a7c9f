# 394. A replaced node withheld its archived columns

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Three dealers of four lost their history, and a replaced node came back as the runbook says. Only the trades on its disk returned, so the rest would have been written off.

**Cause.** The ledger gives a replaced node no seat, so it did not know which file was its own. An archive's refill also never asked such nodes.

**Fix.** It takes its seat from `KEY.mark.volumes`. A refill asks retired nodes and seeds last, as the backfill does.

**Tests.** `TestAReplacedNodeSuppliesItsArchivedColumns`. No test covers the refill's last resort.

**Cost.** None.

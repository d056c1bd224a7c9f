# 449. Periods fail on an idle ledger whose dealers run e4252846

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `settle --since`, `settle --until` and `inbox --until` failed as `unavailable`.

**Cause.** [A period's bound](../period-ends.md) needs a block that is dated after it, and those dealers seal none on request.

**Fix.** `--since` with no end needs no such block: if the proven tip is older, the range is empty so far. **`--until` still waits for the next block,** and so does `--since` with `--to` or `--follow`. Those dealers sign nothing else that bounds a coming block's date, and trusting a clock [lost trades](331-a-trade-between-two-periods.md). Any trade or handover ends the wait.

**How it ended.** A live cluster now rolls only from d4cfc1f8, so every dealer seals a block on request. The shortcut for `--since` stays, because it also saves an empty block, and needs no quorum.

**Tests.** `TestARangeWithNoEndNeedsNoBlockAfterItsStart` and `TestAPeriodEndsOnAnIdleLedger`. The test that played dealers of e4252846 is gone.

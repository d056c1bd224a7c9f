# 331. A trade fell between two periods

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes. A second one showed it with a fast clock.

**How it shows.** `settle --since A --until B`, run at B, exited 0 without a block that was dated before B and sealed 0.3 s later. The next period passed over it. With a clock 20 s fast, 13 of 17 trades were in neither.

**Cause.** The machine's clock said that B had come, and the tip was taken for the period's end. `--since`, `PositionAt` and the inbox did the same.

**Fix.** Each waits for a sealed header dated B or later, and asks idle dealers for one. See [the end of a period](../period-ends.md).

**Cost.** On an idle ledger a run takes about 0.15 s more, and adds an empty block. Beside gateways or dealers of e4252846 it fails as `unavailable` until the next block. An inbox no longer takes an end in the future.

**Test.** `TestAdjoiningPeriodsHoldEachTradeOnce`, `TestAPeriodEndsOnAnIdleLedger`.

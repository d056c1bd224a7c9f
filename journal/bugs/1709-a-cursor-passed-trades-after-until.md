# 1709. Beside a write-off, a cursor passed trades that came after `--until`

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes. No release had it.

**How it showed.** Once an office lacked any written-off trade, `inbox --follow --cursor FILE --until TIME` exited with 0, and stored a cursor past 6 to 49 of 61 trades that it had not printed. The next period's run never gave them.

**Cause.** The fix of [1707](1707-a-rerun-called-a-period-with-losses-whole.md) stored the cursor of every news from the period's end on, while the command waited to be current. The cursor was held back only within one news.

**Fix.** `heldCursor` keeps the place before the first trade that was left out, for the whole run.

**Test.** `TestNoLaterNewsMovesACursorPastATradeAfterThePeriod`.

# 1660. A loss of power left a cursor past a deal that its output had lost

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** `sealed inbox --follow --cursor FILE` printed to a file on ext4, and the power failed 2 s after a deal. The file was empty afterwards, and the cursor lay past the deal, which was billed.

**Cause.** The cursor was synced, and the output only flushed. So the later write was durable before the earlier one.

**Fix.** `storeCursor` syncs standard output first, if that is a regular file. Nothing can be done for a pipe, so the guide has its reader keep the position.

**Cost.** A second sync for each burst of trades that is printed to a file.

**Test.** `TestACursorIsStoredOnlyOnceItsOutputIsDurable`.

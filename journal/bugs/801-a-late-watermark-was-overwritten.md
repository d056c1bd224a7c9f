# 801. A running node overwrote the watermark on a volume that came late

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of d4cfc1f8, with a control.

**How it showed.** Two dealers of four started 4 s before their key volumes were mounted. After a restart both said that the watermark was lost, and nothing was saved in 70 s.

**Cause.** The node began an unsure watermark in the bare mount point. It then took the true file for a replacement, and wrote over it unread. The tip, the locks' proofs and the debt beside it were open to the same.

**Fix.** The node reads the file first, and stops unless its own mark knows all that the file does. Each change to a file beside the watermark checks the same. See [Files that are only away](../files-that-are-away.md).

**Tests.** `TestNothingIsWrittenOverAWatermarkThatComesLate` and `TestAWatermarkThatCannotBeReadIsNotWrittenOver` fail without the fix. `TestAnOlderWatermarkThatReplacesTheOpenOneIsWrittenOver` keeps the earlier behaviour.

# 1565. A meter's consumption was billed as fed in

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A North American export has `Delivered (kWh)` for what the house consumed, beside `Received (kWh)`. A deal that was delivered in full was lowered to 20 Wh.

**Cause.** The column's name has two meanings.

**Fix.** Beside a column for the other direction the file is refused, until the right column is named `fed_in_wh` or `fed_in_kwh`.

**Cost.** A file that has both, and means "delivered" as the guide does, must rename that column.

**Test.** `TestFilesAsSpreadsheetsSaveThem` and `TestAFileThatCouldBeMisreadIsRefusedWithItsCure`.

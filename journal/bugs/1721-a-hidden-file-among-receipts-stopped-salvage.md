# 1721. A hidden file among the receipts stopped salvage

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A `.DS_Store` in the folder of `--receipt` failed the run.

**Cause.** `LoadReceipts` read every entry.

**Fix.** It passes over hidden files, as a folder of cards does. A folder with nothing else is still an error.

**Cost.** None.

**Test.** `TestHiddenFilesAmongReceiptsArePassedOver`.

# 1310. Wh with three decimals were read as thousands

**Status: fixed.**

**Found by.** An independent tester, a model, by reading. Another showed it in a test.

**How it showed.** In a file that is separated by semicolons, a meter's `850.000` Wh was read as 850,000 Wh. So `sealed deal adjust` left a short delivery billed in full, and exited with 0.
The same went for `"850,000"` in a file that is separated by commas.

**Cause.** If every mark in a file has three digits after it, the separator and the unit settled the matter. For Wh they said that the mark groups thousands, though some meters give three decimals.

**Fix.** A mark is never guessed to group thousands. Such a file is refused, with its line and the advice to give `--decimal`. kWh with three decimals are still taken if the separator agrees with the mark.

**Test.** `TestAFileThatCouldBeMisreadIsRefusedWithItsCure` has both files. Two files of `TestFilesAsSpreadsheetsSaveThem` relied on the guess, and now name their mark.

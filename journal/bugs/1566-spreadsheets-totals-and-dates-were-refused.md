# 1566. Spreadsheets' totals, dates and numbers were refused

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A total with no label, or with `Gesamtergebnis`, stopped the file with `"" is no time`. So did `14.6.2027 12.00`, and a number grouped by an 8-bit no-break space.

**Cause.** Totals were known by six words, and dates by a list of layouts.

**Fix.** A total is known by adding up, and a date by its three numbers. Any byte that is not UTF-8 may group thousands, so no encoding is guessed.

**Cost.** A total that does not add up is now refused, since it shows rows to be lost or changed.

**Test.** `TestFilesAsSpreadsheetsSaveThem` and `TestEveryDialectGivesTheTruth`.

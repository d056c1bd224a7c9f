# 1564. Numbers of readings were misread

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `2.500` among `0,600` was 2,500 kWh, an unquoted `0,85` was 0 with the note 85, `1200¹` was 12,001, and 5 beside the unit kWh was 5 Wh. Each gave exit 0.

**Cause.** That a cell parsed was taken to show that it was meant so. The whole file was folded by NFKC, and other columns were never looked at.

**Fix.** A cell is read as thousands only if the column supports that. Two cells that make a number are refused unless the second column is shown to have numbers of its own. Only widths and spaces are folded. Columns that name a unit, a zone, a length, an end or a direction must agree with the reading.

**Cost.** Whole kWh beside a column of whole numbers need `--confirm columns` where commas separate the cells.

**Test.** `TestASlipGivesTheTruthOrARefusal` and `TestAnUnquotedCommaNeverCutsAReadingShort`.

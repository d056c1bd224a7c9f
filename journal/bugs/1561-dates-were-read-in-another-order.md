# 1561. Dates were read in another order than was meant

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `06.01.2027` stayed 6 January under `--dates month-first`, so another month's deal was lowered. `27/06/01` was read as 2001, met no deal, and gave exit 0, which [bug 1311](1311-readings-that-met-no-deal-passed-in-silence.md) had answered with a warning.

**Cause.** Dates with points were day-first in both orders, and no order began with a short year.

**Fix.** One parser takes a date's three numbers in the order that is given, and `year-first` is a third order. One date that fits only one order no longer settles it if that scatters the other dates. Readings that meet no deal are an error.

**Cost.** A daily job must give `--confirm no-deals` if it can meet a day with no trading.

**Test.** `TestEveryDialectGivesTheTruth`, `TestAFileThatCouldBeMisreadIsRefusedWithItsCure` and `cmd/sealed/testdata/readings.txt`.

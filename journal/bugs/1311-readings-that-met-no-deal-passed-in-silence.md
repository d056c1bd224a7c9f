# 1311. Readings that met no deal passed in silence

**Status: fixed.**

**Found by.** An independent tester, a model, by reading.

**How it showed.** With `--dates day-first`, the date `27/06/01` is in 2001. `sealed deal adjust` then printed three counts of zero, and exited with 0.

**Cause.** Nothing told a file that met no deal from one whose deals were right.

**Fix.** The command says that the readings cover no deal, and gives the times that it has read them as. It still exits with 0, because a day with no deals must not fail a daily job.

**Test.** `cmd/sealed/testdata/readings.txt`.

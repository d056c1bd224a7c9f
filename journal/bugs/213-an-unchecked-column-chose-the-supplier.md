# 213. A column that nobody checked made its sender the preferred supplier

**Status: fixed.**

**Found by.** A model that had not written the code, by reading it ([all attacks](../check-of-version-2.md#lying-and-slow-sources)). No release had the fault.

**How it showed.** A dealer answered a bundle with one byte of junk, after the last column that was asked for, and under the asker's seat. It was then asked ahead of the others. In simulation that made a catch-up of 6.4 s take 8.2 s. No false column was kept.

**Cause.** The choice looked at every column of the answer, and the check only at those that were still wanted.

**Fix.** Only a column that was checked and kept makes a supplier. A liar can still earn the place with true columns, and then drip. That took at most 7.7 s in the same simulation.

**Tests.** `TestOnlyACheckedColumnMakesADealerTheSupplier`.

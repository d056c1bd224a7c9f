# 1974. Salvaged books close with stale shares

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Readings lowered a deal to 4,000 Wh, and a late deal came. The office refused the month, and the salvaged books closed it with 9,000 Wh and no word.

**Cause.** The command left out the check on purpose, since a ledger that has ended can be adjusted no more. But the bill is wrong all the same, and its reader must know.

**Fix.** The books are asked as an office is. The error names the sellers, and the flags that bill the amounts as they are.

**Cost.** Such a closing needs `--as-of`. So does one of books that an earlier release salvaged, if they have a trade from `settlement` to itself, which may be a coverage.

**Test.** `TestSalvagedBooksNameNoNewClosingWithStaleShares`.

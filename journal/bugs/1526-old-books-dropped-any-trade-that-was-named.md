# 1526. Books with no record of write-offs dropped any trade that `--without` named

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `statement --books` on an office's database, with `--as-of 4 --without 2`, gave 230 Wh for 1,230 and exit 0. Nothing had been written off.

**Cause.** The fix of 1514 took the caller's word where the books have no table `salvage`.

**Fix.** Such books leave out only trades that they lack, and say why they refuse any other.

**Cost.** Books that 0.4.0 salvaged cannot repeat a closing without a trade that later returned, as they could not in 0.4.0. Books that are salvaged again can.

**Test.** `TestSalvagedBooksRefuseWhatAnOfficeRefuses`.

# 1527. A deposit that was cut short blamed the operators' keys

**Status: fixed.**

**Found by.** An independent tester, a model, as a lead.

**How it showed.** With no dealing left in the file, `open-deposit` said that the key opens no seat, and `salvage` asked for more operators.

**Cause.** Since 1507 a damaged file is read for what it has, and nothing asked whether that could be enough.

**Fix.** `LoadDeposit` fails as `damaged` if the file has fewer good dealings than the threshold.

**Cost.** None.

**Test.** `TestADepositWithTooFewDealingsIsCalledDamaged`.

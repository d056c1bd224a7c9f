# 1527. A deposit that was cut short blamed the operators' keys

**Status: fixed.**

**Found by.** An independent tester, a model, as a lead.

**How it showed.** With no dealing left in the file, `open-deposit` said that the key opens no seat, and `salvage` asked for more operators.

**Cause.** Since 1507 a damaged file is read for what it has, and nothing asked whether that could be enough.

**Fix.** Salvage fails as `damaged` if the file has fewer good dealings than the threshold, and so does `open-deposit` if it opens no seat. A first fix refused every such file, which the transcript `deposit.txt` caught: in a disaster an operator opens a copy for what it is worth.

**Cost.** None.

**Test.** `TestADepositWithTooFewDealingsIsCalledDamaged`.

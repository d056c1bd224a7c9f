# 1576. A late deal was billed past the meter

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A deal of 5,000 Wh was lowered to 3,000, cancelled and made again. The month closed with 5,000. The tester also suspected that readings for only the span which the error named would clear it, and leave a longer late deal in full.

**Cause.** Only the deals that a late one outdated were stale, and never the late deal itself. So the mark was lost when those ended, or were adjusted without it.

**Fix.** A deal that came after any share for its time is itself stale until it has a share, and the error's span takes in all of its delivery.

**Cost.** A late deal is sent an adjustment even if its amount stays the same, and needs readings for all of its delivery before a new closing is named.

**Test.** `TestStaleSharesAgreeWithAModel`. Its deals now have distinct prices, since two with equal terms were one deal to the office and two to the model.

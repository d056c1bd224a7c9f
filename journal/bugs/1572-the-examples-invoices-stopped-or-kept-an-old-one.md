# 1572. The example's invoices stopped at a zero, or kept an old one

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A seller whose only deal was lowered to nothing stopped every invoice. After a cancellation, a second run left the cancelled deal's invoice among the new.

**Cause.** `invoice.py` wanted a line for each member that has items, and never looked into its folder.

**Fix.** A missing line counts as zeros. A member whose items do not add up is named after the others are written. A folder in which an old invoice would stay is refused.

**Cost.** None.

**Test.** `TestInvoices`.

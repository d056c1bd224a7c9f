# 1504. Depositing again backed up the old deposit

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The authority set the audit key again, and `sealed deposit` ran during the handover. It wrote the old deposit and exited 0. The operator with a new key could not open it.

**Cause.** It waited only while there was no deposit at all, and went by the sitting committee, which did not know of the decree yet.

**Fix.** It waits until the committee has an era for every audit key that the registry lists, and the deposit of the last era is whole. At the timeout it fails, and writes nothing.

**Cost.** While the newest deposit is not whole, the command no longer fetches the one before. Its error names that one's file in the nodes' folders.

**Test.** `TestOnlyTheDepositOfTheLastAuditKeyIsBackedUp`, and the transcript `deposit.txt`.

# 662. The advice for a damaged slip doubled its trade

**Status: fixed.**

**Found by.** A developer, a model, by reading.

**How it showed.** On real processes, a slip in `recovered` was damaged. Its owner followed the message, and the retry made a second trade. With a damaged slip of the folder's own it did not.

**Cause.** The message said to recover, and then to move the file away. But the recovery had mended that very file, so moving it freed the reference.

**Fix.** The message has the trade submitted again first, and the file moved only if it is still called damaged. It also says that the recovery [brings deleted slips back](550-searches-revived-freed-references.md).

**Cost.** None.

**Tests.** `TestFollowingTheAdviceForADamagedSlipDoublesNothing`.

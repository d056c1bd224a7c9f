# 957. A true data folder that returns after a handover counts as lost

**Status: open.**

**Found by.** An independent tester, a model, by reading and then on real processes.

**How it showed.** Two dealers of four started without their data volumes, one after the other, and voted through a handover. Both were then restarted at once with their volumes.
Both abstained, and a trade was not saved in the 30 s that it was given. No block could end that, since it needed one of their votes.

**Cause.** The new epoch's signing record was begun beneath the mount point. The true folder has none, and a missing record is a [lost one](../../docs/spec/ordering.md#a-lost-record).

**Fix.** None. The dealer could resume from its watermark, as it does on an old folder of the same epoch. But backups of its key folder from this epoch, and of its data from the last, are the same bytes, and
it could then sign twice. That is the choice of [207](207-a-lost-watermark-follows-a-standby-into-its-seat.md). It costs a halt only if more than f dealers return at once or are down, and the operator's consent ends it.

**Test.** `TestDealersThatReturnToTheirTrueFoldersAfterAHandoverVote` is expected to fail.

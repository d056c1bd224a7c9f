# 139. A node that mended its disk warned of losses that were none

**Status: fixed.**

**Found by.** Independent testers of the fixes of bugs 130 and 136, on real processes.

**How it showed.** A node that had lost a file logged `the other nodes cannot supply a batch` while it fetched its blocks, and its status named those batches as stuck, which invites a write-off. Another kept logging `the disk cannot read some records` once a minute, until its next scrub, for columns of batches that gave out no position. Nothing was lost.

**Cause.** A manifest is checked against its block, so its search fails at once while that is damaged too. Ten seconds of such failures made the batch stuck, although no node had been asked. And a waived column stays a suspect, and each retry counted it.

**Fix.** While blocks are being mended, a lost manifest's failures lengthen its pause but do not make it stuck. They do once the node has come to a block that no node sends, since the operator then needs the batch's positions. A retry no longer counts a column whose gap is waived. Such a column still stays missing until the scrub looks for it again. No trade needs it, and its gap returns if a block gives the batch a position.

**Tests.** Without the fix, `TestABatchIsNotStuckWhileItsBlockIsBeingMended` printed `before it has asked any node, the node reports that they cannot supply the batch`, and `TestALostColumnThatIsWaivedDoesNotCountAsFailing` printed `after the waiver, 1 records fail`. `TestAttemptsThatAskedNobodyMakeNoGapStuck` pins the pauses. The first cases were not played again on real processes.

**Cost.** A manifest that no node has is reported ten seconds after the blocks are mended, and not before.

**Attempts to break it.** An independent tester removed an old log file on three nodes and cut one in half on three more, on real processes at f77fbaa with four dealers. Each mended up to 303 records, and none logged that the others could not supply a batch. Each warned twice of unreadable records. The runs were too short to show whether that warning returns after a minute.

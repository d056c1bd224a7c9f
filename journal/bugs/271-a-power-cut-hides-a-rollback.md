# 271. A loss of power hid a rollback by one block

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of e4252846.

**How it showed.** Three dealers of four lost power in turn, and each came back with a data folder that was one block old. Each was ready, stocked and voting before the next went, all within 2 s. A trade that had been saved and read was left with one column.

**Cause.** The watermark's height is not synced, and the debt looked at nothing else. A node with no debt was ready as soon as it had the blocks.

**Fix.** The debt also goes by the last block and the last signature beside the key, which are synced. And readiness no longer rests on noticing a loss: after every start a node must hold all its columns up to where it caught up. That covers standbys, which sync neither.

**Cost.** A node that missed trades is ready about 2 s later. A loss of power between the two syncs of a block makes a debt with no loss.

**Tests.** `TestNoNodeIsReadyWithoutAColumnThatItHeldBeforeItsStart` fails at e4252846, for a dealer and for a standby.

# 534. A fast clock made `/readyz` flap

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A standby that was 15 s fast failed 12 of 60 polls under load. A slow clock would have hidden a late column.

**Cause.** A block's age was the node's clock less the ledger's date.

**Fix.** It counts from when the node got the block, by its own timer.

**Tests.** `TestAColumnIsLateByTheNodesOwnTimer`. The tester's case now passes 60 polls of 60.

**Cost.** A node that resumes after a pause has 10 s for the columns of up to 64 old blocks, as for new ones.

# 1545. Another ledger's kept block asked for empty blocks

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A new node's key took the path of a dealer of an earlier ledger, and `key.tip.mark` was left there. The new ledger sealed 414 empty blocks, where the old one had 413.

**Cause.** A dealer asks for blocks up to the last at which it may have voted. It took that height from the kept block, whose file names no ledger.

**Fix.** A kept block counts for that only if it lies at most one beyond the tip at which the node has caught up. A true one cannot lie further, since a quorum held the block before it.

**Cost.** None. Such a file still makes the node record a debt, which it pays at once.

**Tests.** `TestAKeptBlockFarBeyondTheLedgerAsksForNoBlocks`.

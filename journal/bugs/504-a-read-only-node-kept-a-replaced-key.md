# 504. A read-only node kept a node key that the ledger had replaced

**Status: fixed.**

**Found by.** An independent tester, a model, by reading.

**How it showed.** A node's disk filled between its rekey and the block that had it. The old key went only from the overlay, against K2.

**Cause.** The key file is replaced by a rename, which needs room.

**Fix.** Once that block has a successor, the node overwrites the old key with the new, in place and one copy at a time. The file keeps its size and format. If the old key has become a late winner's voting key, it stays until that epoch is over, as any voting key does.

It also stays, until there is room, on a disk that cannot overwrite while full, and if the overlay fills before that block.

**Cost.** Two syncs.

**Tests.** `TestAReadOnlyNodeErasesAKeyThatTheLedgerHasReplaced`.

# 1762. An index that outlives its data disk prevents the snapshot

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** A node's data disk was replaced, and its index's own volume was mounted again. It logged `damage hides blocks`, replayed from genesis, filled its disk and stayed read-only ([1548](1548-a-read-only-node-drops-nothing.md)). Given an earlier ledger's index, a node waited for that ledger's height, and neither voted nor answered. Emptying the index afterwards did not cure that.

**Cause.** `Store.loadIndex` takes the log's height from the index, and `saveDoubt` makes that durable. `Store.Empty` is then false, so the node does not join by a snapshot.

**Fix.** None yet, and none was tried. The index should hold its log's marker, and one with another marker should be discarded before any of it is believed.

**Test.** `TestAStoreOfWhichOnlyTheIndexIsLeftIsEmpty`, which is expected to fail.

# 106. On a very slow disk, old secrets outlive their deadline

**Status: fixed in part.**

**Found by.** The scenario `erasure` of `one_machine.py`, on real processes, in the work on [bug 87](87-one-machine-did-not-run.md).

**How it showed.** Once [its script ran again](87-one-machine-did-not-run.md), `erasure` with 16 dealers at 300 trades a second failed P12 in both of two runs. There four nodes share a disk that is held to 40 operations a second. Secrets stayed for up to 11.5 and 10.5 s, where 5 are allowed, and key shares for up to 21.4 and 20.6 s, where 15 are. All were erased in the end, and no other check failed. Commit 1724c7b, from before the fixes in this folder, failed one such run too, with 7.7 s for secrets. The machine was overloaded with other work in all three runs, and none was made on a quiet one. They are too few to tell whether the fixes made it worse.

**Cause.** The lab counts from when the closing block is in a node's log, synced or not. The node erased its secrets, and began the grace of its key shares, only once that block was durable. In the worst case the block was in the log 11 s before the node took it as its tip, and the secrets went at that moment. The cross-check counts from the tip, and saw at most 9.9 s for key shares.

**Fix.** Erasing before the sync is not safe by itself: a loss of power could leave dealers with neither the closing block nor the keys to decide it again. But each signer of the next committee's first block has the closing block on its disk. So a dealer whose sync takes over half a second asks that committee for its first block, and on a valid seal erases its secrets and begins the grace. The lab's audit, which let a disk lack an epoch's keys only beside the closing block, now also allows it if the next committee sealed a block before that node stopped.

Keeping unordered columns out of the history's log ([bug 45](45-unordered-batches-stay.md)) was not enough: a run with that alone failed, with 7.9 s for secrets and 17.5 s for key shares.

What stays open is a slow sync while the next committee seals nothing, as when it needs that very dealer. Nothing then shows that the closing block is durable anywhere. The copies in memory [no longer wait](501-a-hung-volume-kept-secrets-in-memory.md) for a sync of their own.

Two cures for that were considered later, and neither was built.

- **Erase once f + 1 dealers say that they hold the closing block.** That would pass the test below, where only two others are up. But f of them may lie. If the old committee then loses power, one disk has the only copy of a block that nobody has the keys to decide again, and the vault key goes with that disk. A seal proves f + 1 honest copies.
- **Erase once a quorum of others say so.** That is as safe as a seal, but a quorum that holds the block and leaves out this dealer can seal without it. It gains only the time of that first block, and nothing in the test.

A third [was built](../prototypes/erasing-on-the-kept-tip.patch): erase once the closing block is durable beside the key, where a dealer keeps its tip anyway. The test below then passes, but it was not taken. That test stalls only the history's syncs, and a disk that is slow under both folders would gain little. And that copy lacks the block's manifests, and a start may write an older tip over it. So the share would go before anybody is proven able to use the block that replaces it.

It was tried again once [a start erased first](805-a-start-erased-last.md), and its test fails as before, since no node starts in it. A new version of the protocol offers no cure either: the dealer's old keys are needed until f + 1 honest disks hold the closing block, and beside f dead dealers and f liars its own disk is one of those.

One run in five of `make test-stalling-disk` also missed P12, with 6.1 s. That has this bug's shape, and was not traced.

**Tests.** Without the fix, `TestSecretsGoInTimeThoughTheClosingBlockIsSlowToSync` printed `the dealer still has its secrets 5 s after the closing block`. In `TestADealerReturnsWithNeitherItsOldSecretsNorTheClosingBlock` the dealer then loses power, and serves reads as one of only f + 1. The run of `make test-one-machine` was played once with the fix and its limits unchanged, on an overloaded machine, and passed: secrets stayed for at most 4.6 s, and key shares for 11.5 s. Nine erasures in it went by the seal.

`TestSecretsGoInTimeThoughTheNextCommitteeWaitsForTheSlowDisk` is expected to fail, with the same words.

**Cost.** A dealer asks for one block 20 times a second while that sync is slow. After a loss of power in that time it has no keys of the old epoch, and serves nothing until it has fetched the closing block.

**Attempts to break it.** An independent review held up that sync at three of four outgoing dealers, among 16 nodes in one process, until they had erased. It then stopped everything and took the closing block from those three. The fourth and a dealer of the next committee stayed down, as did the standbys. In all five runs every trade was rebuilt, and a new one was saved. A sixth did not count, because the draw seated two of the slow dealers again.

It found the audit too lenient. That excused lost keys by any seal before the node's next start, even one that came while the node was down. Now the seal must precede the node's death (`TestOnlyASealInADealersLifeExcusesItsLostKeys`), a change that has had no second reader. The deadlines of P12 are as they were, and every planted bug was still caught.

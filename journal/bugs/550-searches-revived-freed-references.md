# 550. A search gave a freed reference its old trade back

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A standing order whose slip was deleted got last week's receipt, and no new trade. It took parallel calls, or a recovery before the deletion, or a move or recovery of an outbox that had kept only `stamp`.

**Cause.** Parallel writers left the stamp behind the last receipt, and the search from there took a deleted slip for a lost one. A recovered slip had a second file. A pruned folder looked like a backup that had missed its files.

**Fix.** A writer of the stamp waits 20 ms for another, and never moves it back. A search of a folder that is no copy passes over trades in its list of uses. The second file goes when the slip is written. A folder that changed after its stamp was pruned, and vouches for the stamp's position. At first a copy with fresh times did too, which doubled a retry.

The same tester then found two trades that the list of uses lacked, so that the next order took their ID. A search now lists a slip that is newer than a restored stamp. And each draft is listed before it is sent: if its slip was deleted with no receipt, the next equal order looks it up, and takes another ID if it is saved. A slip that was seen damaged is exempt, since its owner removes it to retry, and so is a snapshot that is older than the draft. A draft that cannot be listed, as on a full disk, is not sent. A void trade is listed with its verdict.

**Cost.** A trade takes 32 more bytes of `stamp`, and one more sync. `recover --from` still brings back every trade from that position, as it is asked to. So may the copy of a pruned folder that keeps no times.

**Tests.** `TestNoSearchRevivesAReferenceThatWasFreed`, `TestRemovingADamagedDraftDoesNotDoubleItsTrade`, `TestASnapshotFromBeforeADraftDoublesNothing`, `TestDeletingAVoidTradesSlipFreesItsReference`.

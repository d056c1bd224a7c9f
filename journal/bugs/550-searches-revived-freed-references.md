# 550. A search gave a freed reference its old trade back

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A standing order whose slip was deleted got last week's receipt, and no new trade. It took parallel calls, or a recovery before the deletion, or a move or recovery of an outbox that had kept only `stamp`.

**Cause.** Parallel writers left the stamp behind the last receipt, and the search from there took a deleted slip for a lost one. A recovered slip had a second file. A pruned folder looked like a backup that had missed its files.

**First fix.** A writer of the stamp waits 20 ms for another, and never moves it back. A search of a folder that is no copy passes over trades in its list of uses. The second file goes when the slip is written. A search lists a slip that is newer than a restored stamp, and a void trade is listed with its verdict.

A full disk let 10 of 135 orders pass unsaved, since a failure to list a trade was ignored. Its receipt now waits until it is listed, and the call ends with a `PendingError`. A retry also lists a trade whose draft e4252846 has saved in the same folder.

**Tried, and undone.** Two guesses freed more references, and testers doubled trades by each.

- A folder that had changed after its stamp was taken for a pruned one. Copying a backup's files into a new folder looks the same.
- Each draft was listed, so that a deleted one freed its reference. The agent's own retry after a clean-up, and a restored snapshot, look the same.

**What the first fix left.** An equal order gets the old receipt, marked as a repeat, in these cases.

- The outbox kept only `stamp`, and was then moved or recovered.
- `recover --from` covered the trade, as the message for a damaged slip advises, and now says. Passing over listed trades was weighed, but what damages one slip can lose others, whose retries would then double.
- The slip was deleted before its receipt came, or e4252846 saved its draft, and this build never retried it.

**Fix.** With [order keys](../../docs/spec/order-keys.md), a key names one order for ever, and the [outbox is only a queue](../outbox-queue.md). Nothing frees a key, searches for one or adopts one, so an equal order under a used key is a retry by definition.

**Tests.** `TestAKeyIsNeverFreedAndNeverTakesASecondTrade` and `TestNothingThatBefallsAnOutboxChangesAnAnswer`.

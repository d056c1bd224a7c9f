# 660. A disk image that replayed `Forget` doubled the next order

**Status: fixed.**

**Found by.** An independent tester, a model, by reading.

**How it showed.** On real processes, a controller forgot a reference and used it again. Its disk image was restored after 20,200 other trades, and it repeated both calls. The order was then at positions 2 and 20,203. With an image from after `Forget` it was saved once.

**Cause.** `Forget` gave the reference a random salt, which the image lost.

**First fix.** The salt is a hash of the reference's listed uses and the stamp's birth time, which an image keeps. A folder that is made again has another birth time, and each recovery lists a random value that goes into the hash. Without those two, a folder that had lost its list would walk through its old salts, and get an old receipt each time.

**What the first fix left.** If `member recover` or the search at the start finds the later trade first, `Forget` frees that one, and the order is saved again, as in e4252846. The calls and files are then those of a controller that keeps its state elsewhere and means a new trade. Sparing the recovered slip was weighed and not built: it gives that controller an old receipt, and cures a replay of only one use. Outside Linux the salt stays random.

**What the first fix cost.** On a busy ledger, an image that is not recovered takes equal new orders for replays, once for each lost use, and marks them as repeats. Deleted slips already did so. `Forget` reads the list of uses three times, and a recovery adds 32 bytes to it.

**Attempts to break it.** An independent tester, a model, showed that cost on real processes: three of four weekly orders got old receipts with no error, and were never saved. e4252846 saves them all, so it is a regression. The calls and files are those of a replay, so one of the two must go wrong. We kept the fix, since a doubled debt binds and a repeat is at least marked.

**Fix.** With [order keys](../../docs/spec/order-keys.md), a key names one order for ever, and the [outbox is only a queue](../outbox-queue.md). Nothing frees a key, searches for one or adopts one, so an equal order under a used key is a retry by definition.

**Tests.** `TestAKeyIsNeverFreedAndNeverTakesASecondTrade` and `TestNothingThatBefallsAnOutboxChangesAnAnswer`.

# 235. Dealers did not catch up after full disks and losses of power

**Status: open.**

**Found by.** An independent tester, in 3 of about 400 runs of the storm with seed 9943. One was at eb1716c4.

**How it shows.** Three of four dealers ran out of room as they stored a sealed block. They were killed, or lost power. The fourth had the block, and then kept silent. Ten minutes after there was room again, all three still lacked the block, two had not caught up, and nothing was saved. The block's trades had receipts. No answer was wrong.

The trial ends there, so it does not show that the ledger goes on when the silent dealer returns, or what happens if it never does.

**Cause.** In the run that kept its logs, one dealer started read-only, fetched the block into its overlay, and told that height to the other two. With room again, it dropped the overlay and the block. The survey in `node/catchup` keeps each dealer's first height and does not ask again, so those two waited for a height that nobody in reach had. A restart begins a new survey.

**Not tried.** Asking again those whose height the node has not reached, and keeping each one's least answer.

**Test.** `TestDealersCatchUpAfterFullDisksAndPowerCuts` repeats the storm if `SEALED_RARE_STORMS` is set. To keep the logs, run `go test ./internal/lab/search -run 'Search$' -storms -seeds 9943 -times 500 -until trade -story all -keep DIR`. Most of its runs also show [bug 234](234-a-hung-dealer-after-full-disks.md).

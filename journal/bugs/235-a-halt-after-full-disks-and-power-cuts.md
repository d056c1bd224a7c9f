# 235. Dealers did not catch up after full disks and losses of power

**Status: open.**

**Found by.** An independent tester, in 2 of about 300 runs of the storm with seed 9943. One was at eb1716c4.

**How it shows.** Three of four dealers ran out of room as they stored a sealed block. Two of them lost power, and the third was killed. The fourth had the block, and then kept silent. Ten minutes after there was room again, all three still lacked the block, the first two had not caught up, and nothing was saved. The block's trades had receipts. No answer was wrong.

The trial ends there, so it does not show that the ledger goes on when the silent dealer returns, or what happens if it never does.

**Cause.** Not traced: neither run kept its logs, and 217 runs with logs did not halt. A guess from reading is that one dealer's `floor` names the block, so that it counts as behind and tells no height. The others then lack a quorum of heights, and nobody decides the block again. Filling three disks at each of 14 successive writes of one save, and then cutting all power, caused no halt.

**Test.** `TestDealersCatchUpAfterFullDisksAndPowerCuts` repeats the storm if `SEALED_RARE_STORMS` is set. To keep the logs, run `go test ./internal/lab/search -run 'Search$' -storms -seeds 9943 -times 500 -until trade -story all -keep DIR`. Most of its runs also show [bug 234](234-a-hung-dealer-after-full-disks.md).

# 235. Dealers did not catch up after full disks and losses of power

**Status: fixed.**

**Found by.** An independent tester, in 3 of about 400 runs of the storm with seed 9943. One was at eb1716c4.

**How it shows.** Three of four dealers ran out of room as they stored a sealed block. They were killed, or lost power. The fourth had the block, and then kept silent. Ten minutes after there was room again, all three still lacked the block, two had not caught up, and nothing was saved. The block's trades had receipts. No answer was wrong.

The trial ends there, so it does not show that the ledger goes on when the silent dealer returns, or what happens if it never does.

**Cause.** In the run that kept its logs, one dealer started read-only, fetched the block into its overlay, and told that height to the other two. With room again, it dropped the overlay and the block. The survey in `node/catchup` keeps each dealer's first height and does not ask again, so those two waited for a height that nobody in reach had. A restart begins a new survey.

**Fix.** The survey took it that an honest dealer's height never falls. Now a node that has gained no block for 3 s asks again those whose height it has not reached, and keeps each one's least answer.

That lets no node vote sooner than it could before. Only an answer under the seat's voting key counts, from a dealer that knows of no loss, and any such answer would have been the first if the network had lost the earlier ones.

Having a read-only dealer tell the height on its disk was not chosen. A height also falls when a dealer loses the last block of its data folder, or stops lying. And readers need the others to fetch a block that only an overlay has.

**Cost.** A node that is stuck asks up to 63 questions in 3 s. One that is getting blocks asks none.

**Tests.** `TestDealersDoNotWaitForABlockThatAReadOnlyDealerHasDropped` plays the story on whole nodes, in about a second. Without the fix it printed `no trade is saved` in 10 runs of 10, with two dealers that did not vote.
`TestAHeightIsWaitedForUntilItsDealerTakesItBack` and `TestANodeNeedNotOvertakeABusyLedger` pin the rule and its cost.

They replace a test that repeated the storm until it failed. That is still `go test ./internal/lab/search -run 'Search$' -storms -seeds 9943 -times 1500 -until trade`. It passed in 355 runs of 355 with the fix, which alone shows little at the old rate of 3 in 400.

# 108. `settle` and `find` could wait for a block beyond the end

**Status: fixed.**

**Found by.** A run of `TestFaults` on a busy machine. The record does not say whose run it was.

**How it showed.** `TestFaults/roll_back_a_disk_late` failed once on a busy machine. One of eight settlements that ran side by side waited until its deadline, with `the gateway has not reached block 109` from both gateways. The other seven ended.

**Cause.** Found by reading, and present at 1724c7b. The ledger's end is proven beside the walk. If the proof came after the walk had found that it was not done, and before it asked for its next page, it asked for the block after the end and took no answer for final. On an idle ledger that block never comes.

**Fix.** The request for a page checks the end that it has just read. TypeScript has no streams.

**Tests.** `TestAWalkWhoseEndIsProvenAtTheLastMomentAsksForNoMore` forces that moment. Without the fix it printed `a walk that has fetched the last block waits for another block`. The fault test is unchanged.

**Cost.** None.

**Attempts to break it.** An independent review saw the test fail with the fix taken out. It then ran 4,944 streams of `Find` and `Settle`, eight at a time, on an idle ledger of four seats with fake gateways. They began before, at and beyond the end, calls were delayed at random, and one gateway cut its pages short. Each ended with just the right positions. That loop passed without the fix too, so it shows no harm from the fix, but does not reach the bug's moment. By reading, no stream can end without an error before its proven end.

It found one related case, which is [bug 109](109-needless-error-at-the-end.md).

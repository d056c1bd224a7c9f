# 156. `sealed status` and the console denied that trades could be saved while they were

**Status: fixed.**

**Found by.** An independent tester of the fix of [bug 149](149-the-console-misses-a-partition.md), on real processes at 220b65d.

**How it showed.** Three of four dealers reached only the fourth, or one was dead and the link between two others was cut. Trades got receipts, but `sealed status` said "trades cannot be saved" and the console "No quorum", in 4 runs of 4.

**Cause.** The fixes of bugs 35 and 149 count only direct links, and a dealer also learns of a decision from others.

**Fix.** Both now say that saving is in doubt, and still raise the alarm. To count links through a third dealer was rejected: ordering does not promise progress over those, so a stalled ledger could pass for sound.

**Tests.** `TestStatusDoesNotSayYesThroughAPartition` has one more assertion. Without the fix it printed "missing links alone do not show that nothing is saved". The console's new words are tested under [bug 159](159-the-console-doubts-a-certain-outage.md).

**Cost.** A true partition is also called doubtful. The report's JSON has a new field, `in_doubt`.

**Attempts to break it.** An independent tester tried eight patterns of cuts and deaths on four real dealers. Both cases above, and a true partition, were called doubtful, with exit code 1. Neither denied saving while a trade was saved, or said yes while none was. The console is vaguer than `sealed status` in two cases: with a partition and every gateway dead, and with two dealers cut off from all gateways, it says that saving is in doubt where `status` rightly says no, which is [bug 159](159-the-console-doubts-a-certain-outage.md). The test passed 10 runs of 10, and failed without the fix.

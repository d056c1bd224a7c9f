# 101. A locked dealer on an old folder, beside 21 silent liars, stops ordering

**Status: open.**

**How it showed.** An independent review of [bug 6](06-old-folder-signs-twice.md) gave the simulator's dealers a watermark, and put back an older engine folder after 30% of their crashes. In 4 of 40 seeds no block came once the liars fell silent. The liars had completed a polka for one dealer alone, or for a few, and each of those had then lost it with its folder. It takes 22 dealers with a fault, so nothing that was promised before bug 6 is broken. But the documents had come to say that an old folder counts only for the shares that it lacks.

**Cause.** The watermark keeps the dealer's lock, but not the block or the polka behind it. So the dealer prevotes only for that block, and cannot make the others do so. Their 42 votes are no quorum. By reading, ordering also stops if the dealer had gone on to sign at the next height, and only it and the liars had the seal of the block before.

**Fix.** Not yet attempted. The dealer cannot give up its lock, since 21 of the 42 may be liars and the block sealed: that was bug 6. A copy of the polka in the watermark would end the first case, and one of the last seal the second. Each takes about 3 KB more on the key's disk for every block. Ordering goes on as soon as one more dealer votes, and it gives no wrong answer meanwhile.

**Tests.** `TestALockedDealerOnAnOldFolderStopsNothing` is expected to fail, and prints `no block in a minute`. Its control is `TestALockThatOneDealerAloneHasStopsNothing`. `go test ./internal/order -run Unscripted -watermarks -old-folders 30` finds it in some seeds.

**Cost.** None.

**Attempts to break it.** There is no fix to break.

# 278. `status` said `saving yes` while hung disks stopped all saving

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of e4252846.

**How it showed.** The data volumes of two dealers of four were frozen. After a minute with no trade saved, `status` exited 0, and every node was ready.

**Cause.** A dealer said that it votes and takes trades if it had an engine and keys. A disk that hangs gives no error.

**Fix.** A node notes each write of a batch, a block or its signing record. While one is over 10 s old, it logs that, is not ready, and says that it neither votes nor takes trades.

**Cost.** A map entry for each write. An idle node writes nothing, so it notices only 10 s after the next trade or block. A probe would notice sooner, but would have 600 idle nodes sync for ever.

**Tests.** `TestStatusCountsOutDealersWhoseDisksHang`.

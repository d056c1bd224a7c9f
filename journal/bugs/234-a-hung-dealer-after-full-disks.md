# 234. After full disks, one dealer that hangs holds a gateway up for a minute

**Status: open.**

**Found by.** An independent tester, with the storm of seed 9943. It fails in about three runs of four, at eb1716c4 too.

**How it shows.** Too many dealers' disks are full for a quorum, while another leaves its calls unanswered. Once there is room, the gateway goes on answering `overloaded` for up to a minute. No trade is lost.

**Cause.** The gateway stops repeating deliveries when disks are full. Such a batch can get no quorum, but counts as unanswered until the last seat's call has ended. Two slow batches that are unanswered keep the pipeline from cutting another, and the call that hangs ends only with `deliveryTimeout`. With that set to 45 s, the slowest trade took 49 s.

**Tried.** Not counting a batch whose trades have all ended (`f.open.Len() > 0` in `flight.unanswered`) passes the test, but the storm still failed in 4 of 24 runs. Probably those batches still have trades, which need only the seat that hangs. They would need the abandoned deliveries to be made again.

**Test.** `TestSavingResumesAfterFullDisksBesideADealerThatHangs` is expected to fail, and did in 100 of 100 runs in simulated time.

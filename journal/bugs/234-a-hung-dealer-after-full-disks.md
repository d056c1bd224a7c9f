# 234. After full disks, one dealer that hangs holds a gateway up for a minute

**Status: fixed.**

**Found by.** An independent tester, with the storm of seed 9943. It fails in about three runs of four, at eb1716c4 too.

**How it shows.** Too many dealers' disks are full for a quorum, while another leaves its calls unanswered. Once there is room, the gateway goes on answering `overloaded` for up to a minute. No trade is lost.

**Cause.** The gateway stops repeating deliveries when disks are full. Such a batch can get no quorum, but counts as unanswered until the last seat's call has ended. Two slow batches that are unanswered keep the pipeline from cutting another, and the call that hangs ends only with `deliveryTimeout`. With that set to 45 s, the slowest trade took 49 s.

**Tried.** Not counting a batch whose trades have all ended (`f.open.Len() > 0` in `flight.unanswered`) passes the test, but the storm still failed in 4 of 24 runs. Probably those batches still have trades, which need only the seat that hangs. They would need the abandoned deliveries to be made again.

**Fix.** The mistake was to give up some deliveries of a batch and wait for the rest. A gateway now recalls a batch from every dealer, the one that hangs too, or goes on repeating it to all.
It recalls one only for refusals that have come since that batch was sent. Otherwise it would recall each new batch before a distant dealer could answer, and never learn of room.

**Cost.** A batch is repeated once a second for as long as a dealer that hangs could complete its quorum, as it was before while the gateway knew of no other full disk.

**Tests.** `TestSavingResumesAfterFullDisksBesideADealerThatHangs` failed in 100 of 100 runs in simulated time, and passes unchanged. `TestABatchIsSavedWhileFullDisksGetRoomOneByOne` has the batch that needs only the seat that hangs, which defeated the first attempt.
With this fix and that of bug 235, the storm passed in 355 runs of 355.

# 45. A lying gateway fills dealers' disks with batches that are never ordered

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of storage confirmed it there.

**How it showed.** A review found it by reading, and the first test below showed it. A gateway has its batches acknowledged, and never offers them for ordering. Within its quota that added 97 GB a day to every dealer, by arithmetic, and the bytes stayed after the authority had removed it.

**Cause.** A dealer wrote a batch into its history before it acknowledged it, and the history's segments are never rewritten.

**Fix.** A batch [waits in a second log](../../docs/spec/storage.md#pending-batches), and the block that orders it copies it to the history. What is left when its epoch ends can never be ordered, and is removed once the closing block is durable. An epoch may last a year, so a gateway with 1 GiB pending is refused and the dealer asks for a refresh, which ends the epoch. Segments that are mostly spent are compacted. No acknowledged batch is dropped to make room.

The lab's audit of P2 demanded every acknowledged batch for ever, which was the bug. It now excuses the manifest and column of a batch if its epoch has closed on that disk, and neither that disk nor the ledger's order lists it.

**Tests.** Without the fix, `TestABatchThatCanNeverBeOrderedLeavesTheDisk` printed `three rounds later, a dealer still keeps a batch that was never ordered`. `TestNoLossOfPowerTakesABatchThatIsOrMayBeOrdered` and `TestNoFailedWriteTakesABatchThatIsOrMayBeOrdered` fail the disk at every step of two epochs. With the sync before a removal taken out, the first printed `batch 3: not in the store`. `TestOneGatewayTakesBoundedRoomWithinAnEpoch`, `TestAPassingReadErrorLosesNoPendingBatch` and `TestAPendingBatchIsReadWhileItMoves` cover the rest.

**Cost.** A dealer writes each manifest and column twice, which is 5 MB/s more at the peak by arithmetic, and a block's sync now carries its batches. A start reads the pending log: up to 64 MiB, and 2 GiB more for each lying gateway. An honest gateway that has wasted 1 GiB is refused too, for as long as that refresh takes. In rounds of over 15 minutes a lying gateway can cause a refresh every 15 minutes, and each counts among the requests of the honest seats that asked, whose next may then wait longer. A lying gateway can still have junk *ordered*, as the threat model says.

**Attempts to break it.** An independent review found two halts that the fix had brought, and mended them. The mends have had no second reader.

- The bound shut an honest gateway out until the round ended. While two of four dealers were full, its batches piled up on the other two. With the bound lowered to 2 MiB, three minutes of that at a light load sufficed, and nothing was saved in the ten minutes after they had room. A dealer that refuses a gateway now asks for a refresh, and the same run saved a trade after 2 s. `TestAGatewayWhoseBatchesWereNeverOrderedIsNotShutOut` has the real bound, and printed `the gateway is shut out`. `TestAGatewayHasRoomAsSoonAsTheEpochEnds` keeps one refresh from leading to another.
- If a column could not be read as its block came, and a reader then read it, it counted as held and was not copied to the history before another epoch ended. Its gap stayed open meanwhile, which keeps a dealer from a new committee's first vote. `TestAReadThatSucceedsClosesTheGapOfAPendingBatch` printed `the batch has been read, yet 0 reads fail`, and the gap.

It lost no batch in 400 seeds of `TestRepeatedLossesOfPowerTakeNoAcknowledgedBatch`, of which CI runs 12. Each has twelve losses of power on one disk, with torn writes, a wiped index, batches that are listed twice or delivered after their block, and catching up across epochs. It judged the audit's exception right, but too wide: key shares are demanded again, and a batch that is still on the disk is checked again.

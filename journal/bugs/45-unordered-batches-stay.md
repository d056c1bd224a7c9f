# 45. A lying gateway fills dealers' disks with batches that are never ordered

**Status: fixed.**

**How it showed.** A review found it by reading, and the first test below showed it. A gateway has its batches acknowledged, and never offers them for ordering. Within its quota that added 97 GB a day to every dealer, by arithmetic, and the bytes stayed after the authority had removed it.

**Cause.** A dealer wrote a batch into its history before it acknowledged it, and the history's segments are never rewritten.

**Fix.** A batch [waits in a second log](../../docs/spec/storage.md#pending-batches), and the block that orders it copies it to the history. What is left when its epoch ends can never be ordered, and is removed once the closing block is durable. An epoch may last a year, so a gateway with 1 GiB pending is refused until then, and segments that are mostly spent are compacted. No acknowledged batch is dropped to make room.

The lab's audit of P2 demanded every acknowledged batch for ever, which was the bug. It now excuses a batch if its epoch has closed on that disk, and neither that disk nor the ledger's order lists it.

**Tests.** Without the fix, `TestABatchThatCanNeverBeOrderedLeavesTheDisk` printed `three rounds later, a dealer still keeps a batch that was never ordered`. `TestNoLossOfPowerTakesABatchThatIsOrMayBeOrdered` and `TestNoFailedWriteTakesABatchThatIsOrMayBeOrdered` fail the disk at every step of two epochs. With the sync before a removal taken out, the first printed `batch 3: not in the store`. `TestOneGatewayTakesBoundedRoomWithinAnEpoch`, `TestAPassingReadErrorLosesNoPendingBatch` and `TestAPendingBatchIsReadWhileItMoves` cover the rest.

**Cost.** A dealer writes each manifest and column twice, which is 5 MB/s more at the peak by arithmetic, and a block's sync now carries its batches. A start reads the pending log: up to 64 MiB, and 2 GiB more for each lying gateway. In rounds of over 15 minutes, an honest gateway that has wasted 1 GiB is refused too, until a refresh or a draw. A lying gateway can still have junk *ordered*, as the threat model says.

**Attempts to break it.** None yet.

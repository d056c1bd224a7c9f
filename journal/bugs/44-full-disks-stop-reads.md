# 44. Full disks on all nodes stop reads too

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of storage confirmed it there.

**How it showed.** A review found it by reading. Every node keeps the same history, so disks of one size fill on the same day. No trade could then be read until operators made room. Nothing is lost.

**Cause.** A node stops at its first failed write, and a start must write.

**Fix.** A node [keeps a reserve](../../internal/node/recovery/doc.go). Below it the node refuses batches and raises an alarm, and below half of it the node stops voting, so that handovers and empty blocks do not use up the rest. It goes on adding sealed blocks and serving reads, also after a restart, and resumes by itself. Members are told that the disks are full.

At first a gateway gave up on a full dealer at once. With another dealer down, the batch then waited two minutes for that one, the member was told nothing, and room did not help. So the gateway repeats the delivery, and gives up on all seats only when no quorum is left.

Something else can fill a disk at once, reserve and all. The node then stops at its first failed write, and its next start is [read-only](../read-only-start.md).

**Tests.** Without the reserve, `TestDisksThatTradesFillStopOnlySaving` printed `n3 stopped: syncing a batch: … no space left on device`, and `TestHandoversDoNotUseUpTheLastOfTheRoom` printed `the ledger has gone on from block 57 to 62`. `TestADealerThatIsShortOfRoomFollowsTheOrderOrStops` and `TestADealerVotesAgainWheneverItHasRoom` cover a single dealer. `TestEveryDiskFills`, of `make show`, ran seven real dealers on a tmpfs of 32 MB each. Saving stopped after 1,799 trades. All were rebuilt, also after every process was killed and started on the full disks, and saving resumed with no restart once the disks were enlarged.

`TestTradesAreReadWhileEveryDiskIsFull` fills the disks at once, and without the read-only start printed `a saved trade cannot be read since the disks filled`. Its control is `TestTradesAreReadOnceFullDisksHaveRoom`. `TestADealerOnAFullDiskNeverForgetsARevocation`, `TestADealerOnAFullDiskErasesItsSecretsAndReturns` and `TestFullDisksServeTheBlocksThatOnlySomeOfThemHold` cover the rest of that start.

**Cost.** Saving stops 2 GiB sooner. Once more than 21 dealers are below half of the reserve, no decree or handover is ordered until there is room. A node that is short of room while the others go on saving still stops in the end, and serves again only once it is started.

**Attempts to break it.** An independent review took every dealer's room away and gave it back every few seconds, under load, with crashes and a draw, among 4 and 7 seats at 60 to 235 ms from one another. In eight simulated runs the engines started about 1,750 times. No dealer was reported to sign twice or abstained, every trade was rebuilt, and saving resumed within 2.3 s. With no dealer voting, a trade of an earlier epoch was read by its receipt and by its ID, also after a blackout. Revocations were only read through: a dealer with no engine keeps its note of one that it has precommitted, and attests nothing.

It found that full disks on some dealers could leave a gateway shut out by the others, which is mended under [bug 45](45-unordered-batches-stay.md).

An independent tester found no fault in the read-only start, with four real dealers that each had their data and key on a full tmpfs, after a kill. They served a party and a grant, and the one that was watched neither voted nor acknowledged. With one dealer still full, it followed a revocation, was killed and started again, and erased its secrets from the real disk within 5 s of a handover. Given room, it came back into a quorum that needed it. All five trades were read, and the grant stayed refused. Alone after its restart, that dealer answered no party either, so this run does not show that it remembered the revocation. `TestADealerOnAFullDiskNeverForgetsARevocation` does, and failed with the write to the watermark switched off. There was no load, and no file system that copies on write.

# 89. Dealers that were away when a trade was saved could not serve it

**Status: fixed in part.**

**How it showed.** With no liar, 21 dealers were down for ten blocks, and came back just after 22 of the others went down. Although 42 honest dealers were in reach, no trade of those blocks could be read, and settlement stopped at the first. It showed on real processes at 7, 16 and 64 dealers. Nothing was lost, and reading resumed when more holders returned.

**Cause.** A receipt needs 43 holders, each keeps one column of the ciphertext, and a rebuild needs 22 columns. Any 22 honest dealers may include only one holder. The others repair their columns within seconds, but only while 22 holders are in reach.

**Fix.** A dealer acknowledges a batch only with a [cover](../../docs/spec/batches.md#the-cover): for each other seat, that seat's signature that its column is durable, or the column itself, which the dealer syncs as a spare. A dealer that returns gets its column from any one acknowledger. Certificates, receipts and both clients are unchanged.

A prototype was not safe, because silent liars could fill every disk with spares, and because its trip for signatures was hidden from the gateway's control of overload. Now the spares [have a cap](../../docs/spec/storage.md#spare-columns), at which the oldest are dropped with an alarm, and no failure of theirs stops an ack or a start. They are not charged to a gateway's quota, which silent seats could otherwise use up. The first trip is part of a batch's flight in the pipeline, and has its own queue at the dealers. Deliveries that wait share their spares, so they are given up no sooner than before.

One part is open, by that choice. Spares that are dropped or lost no longer help. The cap is 64 GiB or a sixteenth of the free space. By arithmetic 64 GiB last 26 minutes at the peak with 21 seats silent, and about 50 beside a gateway that spends its whole quota on needless spares. One that has its batches ordered can be quicker. With 21 seats silent, every cure must leave the whole ciphertext with each acknowledger, so a finite disk must in the end either drop some or refuse acks. The second would let silent liars stop saving.

**Tests.** `TestAThresholdThatWasAwayWhenATradeWasSavedServesIt` printed `3 honest dealers are in reach, and cannot serve a saved trade` without the fix. So do `TestAThresholdThatWasAwayServesATradeAfterAllHaveRestarted` and `TestDealersThatWereAwayServeLargeBatches` when dealers serve no spares. The last includes liars that sign and keep nothing. The first case now holds on real processes: twice at 7 dealers, once at 16, and once at 64 with 50 trades a second.

- Lying gateways: `TestAFalseCoverIsRefused`, `TestADealerAcknowledgesNothingWithoutACover` and `TestFirstTripsThatLeadNowhereAreBounded`.
- The cap and failures: `TestSilentSeatsFillNoDiskAndStopNoSaving`, `TestSparesGiveWayAsTheDiskFills` and `TestSparesThatFailStopNoStartAndNoAck`.
- Power: `TestSparesSurviveALossOfPowerAtEveryWrite` and `TestWhatADealerSignsForSurvivesALossOfPower`.
- Overload: `TestAnOverloadOfTheFirstTripSlowsTheGatewayAndAddsNoColumns`. The tests of `make test-overloads` pass too, and `TestASmallSiege` saved all 420,000 trades with a p99 of 3.3 s, as before.
- The open part: `TestAThresholdThatWasAwayForLongerThanTheCapLastsServesTheOldestTrade` is expected to fail, with the symptom above.

Three tests described the old format. `TestVectors` has a delivery with a cover, `TestEveryByteOfADeliveryCounts` checks three forms of cover as well, and `TestBytesPerShare` keeps its 600 bytes for all but the cover and the first trip, and bounds those too. Two tests of write-offs now remove the spares as well when they lose a batch, since the nodes otherwise mend it.

**Cost.** In a batch of 64 trades of 2 KB, a dealer that acknowledges is sent 896 bytes a share with all seats up, 1,617 with 7 absent and 3,016 with 21, where it was sent 582. A batch of 32 KiB or more takes one more round trip and sync, and half as long again while any seat is silent. A smaller batch goes whole to each dealer, which writes all of it. At the peak each silent seat costs every acknowledger about 2 MB/s of writes.

**Attempts to break it.** None yet.

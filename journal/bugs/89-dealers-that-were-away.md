# 89. Dealers that were away when a trade was saved could not serve it

**Status: fixed in part.**

**Found by.** The check of the promises on real processes, and an independent review of storage, both at 1724c7b.

**How it showed.** With no liar, 21 dealers were down for ten blocks, and came back just after 22 of the others went down. Although 42 honest dealers were in reach, no trade of those blocks could be read, and settlement stopped at the first. It showed on real processes at 7, 16 and 64 dealers. Nothing was lost, and reading resumed when more holders returned.

**Cause.** A receipt needs 43 holders, each keeps one column of the ciphertext, and a rebuild needs 22 columns. Any 22 honest dealers may include only one holder. The others repair their columns within seconds, but only while 22 holders are in reach.

**Fix.** A dealer acknowledges a batch only with a [cover](../../docs/spec/batches.md#the-cover): for each other seat, that seat's signature that its column is durable, or the column itself, which the dealer syncs as a spare. A dealer that returns gets its column from any one acknowledger. Certificates, receipts and both clients are unchanged.

A prototype was not safe, because silent liars could fill every disk with spares, and because its trip for signatures was hidden from the gateway's control of overload. Now the spares [have a cap](../../docs/spec/storage.md#spare-columns), at which the gateway that has the most loses its oldest, with an alarm, and no failure of theirs stops an ack or a start. They are not charged to a gateway's quota, which silent seats could otherwise use up. The first trip is part of a batch's flight in the pipeline, and has its own queue at the dealers. Deliveries that wait share their spares, so they are given up no sooner than before.

One part is open, by that choice. Spares that are dropped or lost no longer help, though a wiped dealer now [fetches them again](583-wipes-destroyed-spares.md). The cap is 64 GiB or half of the free space. It was a sixteenth, until a tester lost a read on disks that were four fifths empty. Spares give way as the disk fills, so that margin bought nothing (`TestSparesAreNotDroppedFromADiskThatIsMostlyIdle`, and [the bound](../absent-nodes.md#what-no-design-can-do)). By arithmetic 64 GiB last 26 minutes at the peak with 21 seats silent. A lying gateway can push out the spares of its own batches, and hold each other gateway to an equal share of the cap. With 21 seats silent, every cure must leave the whole ciphertext with each acknowledger, so a finite disk must in the end either drop some or refuse acks. The second would let silent liars stop saving.

**Tests.** `TestAThresholdThatWasAwayWhenATradeWasSavedServesIt` printed `3 honest dealers are in reach, and cannot serve a saved trade` without the fix. So do `TestAThresholdThatWasAwayServesATradeAfterAllHaveRestarted` and `TestDealersThatWereAwayServeLargeBatches` when dealers serve no spares. The last includes liars that sign and keep nothing. The first case now holds on real processes: twice at 7 dealers, once at 16, and once at 64 with 50 trades a second.

- Lying gateways: `TestAFalseCoverIsRefused`, `TestADealerAcknowledgesNothingWithoutACover` and `TestFirstTripsThatLeadNowhereAreBounded`.
- The cap and failures: `TestSilentSeatsFillNoDiskAndStopNoSaving`, `TestSparesGiveWayAsTheDiskFills` and `TestSparesThatFailStopNoStartAndNoAck`.
- Power: `TestSparesSurviveALossOfPowerAtEveryWrite` and `TestWhatADealerSignsForSurvivesALossOfPower`.
- Overload: `TestAnOverloadOfTheFirstTripSlowsTheGatewayAndAddsNoColumns`. The tests of `make test-overloads` pass too, and `TestASmallSiege` saved all 420,000 trades with a p99 of 3.3 s, as before.
- The open part: `TestAThresholdThatWasAwayForLongerThanTheCapLastsServesTheOldestTrade` is expected to fail, with the symptom above.

Three tests described the old format. `TestVectors` has a delivery with a cover, `TestEveryByteOfADeliveryCounts` checks three forms of cover as well, and `TestBytesPerShare` keeps its 600 bytes for all but the cover and the first trip, and bounds those too. Two tests of write-offs now remove the spares as well when they lose a batch, since the nodes otherwise mend it.

**Cost.** In a batch of 64 trades of 2 KB, a dealer that acknowledges is sent 896 bytes a share with all seats up, 1,617 with 7 absent and 3,016 with 21, where it was sent 582. A batch of 32 KiB or more takes one more round trip and sync, and half as long again while any seat is silent. A smaller batch goes whole to each dealer, which writes all of it. Each gateway's spares have their own log, so different gateways share no sync of them. At the peak each silent seat costs every acknowledger about 2 MB/s of writes.

**Attempts to break it.** An independent review found one hole. The cap dropped the oldest spares of all, so one gateway could push out every other's with batches that it never had ordered, and needed no silent seat. `TestOneGatewayCannotPushOutTheSparesOfAnother` printed `one gateway's batches have pushed out the only spare of another's`. Each gateway now has its own logs, and the one with the most loses its oldest. The runs of the first case on real processes came before that mend.

A second review could not break the mend. In `TestNoLiarsTakeAGatewaysShareOfTheSpares`, up to eight lying gateways at once send batches of any size up to the cap, through new rounds and losses of power, and an honest gateway below its share loses nothing. `TestSparesThatAreFoundAfterAKillSurviveALossOfPower` kills at each write. By reading, no gateway can have spares charged to another, since a dealer takes a batch only from the gateway that it names. The mend has a cost that was not measured: a new log takes about five syncs, under a lock that all gateways share, so after each draw that pause comes once for each gateway that sends spares.

That test's honest batches were then cut from eight to six. An independent checker found eight wrong indeed: a restart repeats a log's last records, so they took up to 69,432 bytes, and a ninth of the cap is 58,254. But six was weaker. The liars lost two waves, which were the only ones after the second loss of power, and the honest gateway had at most 73% of its share while they sent. The test has all eight waves again, with seven honest batches, which take up to 56,160 bytes. An independent tester found that stricter than six, and it passed 60 times in a row on a busy machine.

These attacks failed:

- 120 simulated runs at 4 to 13 seats saved small and large batches while no dealer could repair. Liars signed and kept nothing, signed late or wrongly, never signed, or signed and gave no ack. In 36 of the runs the gateways starved f seats instead, beside liars that keep nothing in half of those. Honest dealers lost power at random writes. Then all lost power, and a random threshold of honest dealers served every trade that was read, which was each third. With no spares served, 28 of the runs failed.
- A dealer signed, lost power before the block, and came back after the next draw. It still had its column, so the dropping of unordered batches (bug 45) had not taken it. It signed while it was keyless, too.

By reading alone: a signature names its ledger, epoch, batch and seat under a label of its own; single and batched checks agree, so no liar's signature passes the gateway and fails the dealers; a dealer that is short of room signs nothing; and a gateway holds up to one more copy of each batch's ciphertext for mute dealers, until the batch is given up. A lapsed draw ends spares one handover early, which matters only to [bug 90](90-last-batches-before-a-draw.md), and the specification now says so.

The review found the replaced tests as strict. The old vector's delivery is a prefix of the new one, the 600 bytes and the count of refusals stand, and `loseBatch` keeps its assertions. The pipeline's older tests keep their limits but answer the first trip at once, so only `signing_test.go` times it. The bytes above are those that `TestBytesPerShare` prints.

// Package spares stores the columns that a dealer holds for seats that did not sign for their own.
//
// A dealer keeps the spares of each cover in numbered logs of at most about 64 MiB, each of one round and one
// gateway, whose key is in its name, and with a random marker of its own. A record, of kind 1, is a batch ID and a
// list of columns. A column of 4 KiB or more has a record to itself. A column that is kept already is not written
// again. Spares are ciphertext, which any node may fetch, so they are neither encrypted nor overwritten.
//
//   - Their end. A round's logs are removed once a committee of the second draw after it, or of a later one, sits.
//     A draw that lapsed counts too. A renewal removes none. Test: TestSparesGoAtTheSecondDrawAfterThem.
//   - The cap. They take at most 64 GiB, 2²⁰ batches, and half of the space that would be free without them,
//     beyond the disk's reserve. Logs are dropped to make room, which raises an alarm. Free space is read for each
//     new log, and every 10 s. Test: TestSparesStayUnderTheirCapByDroppingTheOldest,
//     TestSparesGiveWayAsTheDiskFills, TestSilentSeatsFillNoDiskAndStopNoSaving.
//   - What is dropped. The oldest log of the gateway that has the most bytes, with the new ones counted, or the
//     most batches if that limit is reached. If that gateway has no log, the new spares are not kept. So a gateway
//     loses none while it has less than an equal share of the cap, whatever the others send. Test:
//     TestSparesAreDroppedFromTheGatewayThatHasTheMost, TestOneGatewayCannotPushOutTheSparesOfAnother.
//   - A crash. Spares are synced before the ack. Test: TestSparesSurviveALossOfPowerAtEveryWrite,
//     TestWhatADealerSignsForSurvivesALossOfPower.
//   - A failed write. It raises the alarm, and the ack goes all the same. The next batch begins a new log. Test:
//     TestSparesGoOnAfterAFailedWrite, TestSparesThatFailStopNoStartAndNoAck.
//   - A start. It waits for none of them. The logs are read in the background, the newest first. One that cannot be
//     opened raises the alarm, and is tried again every 10 s. Records that cannot be read raise it too, and are
//     passed over until the next start. Test: TestAnUnreadableLogOfSparesCostsOnlyItself.
//
// The scrub does not read spares, and damaged ones are not mended. Each is checked against its batch's header
// before it is served.
package spares

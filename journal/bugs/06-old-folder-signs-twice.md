# 6. A dealer on an old folder, or a wiped founder, signed twice, and the order forked

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of ordering showed the fork there, and one of storage named a second case.

**How it showed.** A review had a dealer precommit a liar's block, which one honest dealer committed. The dealer came back with an older copy of its data folder, and signed another block at that height. A founder that was wiped during the founding could do the same, since its founding key lies outside the folder. And a dealer that had lost both its blocks and its signing record knew so only until its next restart, after which it counted its own old height towards a quorum. The documents excused all three as one of the 21.

**Cause.** All that a dealer knew of its past lay in the data folder, and it believed any signing record that passed its checksum.

**Fix.** A node keeps a [watermark](../../docs/spec/storage.md#the-watermark) beside its key file: the last block that it held, the decrees that it has seen, its last epoch, and a whole copy of its signing record. A signature leaves only when both copies are durable, and a start takes the later. So the dealer goes on where it was, lock included, whatever the age of the folder. Until it is level with the watermark again it does not vote, and its height counts for nobody. A node whose watermark is lost cannot tell whether its folder is old, so it needs a quorum of other dealers and then abstains for two blocks. That doubt is on the disk, and outlasts a restart.

Two designs were set aside. The review looked for the dealer's own signature in the seals that it held, which misses a copy from the same height. A watermark with only the last position would have to be written after the record, at twice the delay: written beside it, a blackout could leave it ahead on many dealers, which would all abstain.

**Tests.** Without the fix:

- [AnOldFolderDoesNotForkTheOrder](../ibft-tests.md) printed `two votes at {seat:2 …}` and `fork at height 100`.
- `TestADealerOnACopyFromTheSameHeightSignsNothingTwice` and `TestAWipedFounderSignsNothingTwice`, which run whole nodes, printed `signed two proposals at height …`.
- `TestARestartDoesNotMakeSuchADealerTrustItsHeight`, on real processes, printed `has caught up at block 8, though it has signed far beyond`.

The new file has tests of its own: `TestPowerFailsAtEveryWriteOfAWatermark`, [PowerFailsAtEveryWriteOfARecordAndItsMirror](../ibft-tests.md), `TestABlackoutAtAnyWriteIsNotTakenForARollback`, [NoRollbackOfOneDiskMakesTheSignerForget](../ibft-tests.md), `TestAWatermarkSurvivesAFlippedBitOrALostPage`, `TestDealersThatAllLostTheirWatermarksWaitForTheirOperators`, and `TestABitInEveryFile`, which now flips a bit in it too.

In `TestADealerThatLostItsHistoryAndItsRecordTakesNoOldHeightForTheEnd` the liar is a dealer with an old folder. It now gets its old watermark too, since otherwise it would no longer lie. The two tests that cut the power at the writes of a rekey and of a reset leave the watermark's writes out of their count, and so cut where they did before. `TestRunbook` starts a node with the wrong genesis file, which its watermark now refuses at once. The test checks that, and then sets the watermark aside to check the old warning too.

**Cost.** A new file of 12 KB, which must move with the key file. Each signature costs a second sync, in parallel with the first and on the key file's disk. Each block costs a write of one page, and each decree a sync. The effect on latency was not measured. If more than 21 dealers lose their watermarks at once, ordering waits for their operators. A rollback of the watermark along with the folder remains, as [bug 97](97-whole-machine-rollback.md).

**Attempts to break it.** An independent review gave the dealers of [OrderingUnscriptedLiars](../ibft-tests.md) a watermark, and put back an earlier engine folder after 30% of their crashes. That found two things.

- A dealer voted twice in 3 of 200 seeds. A crash can leave a vote in the folder alone, so that it never leaves. If the dealer starts on an earlier folder and votes otherwise, and the folder of the crash is put back after that, it sent the first vote too, or forgot a lock. Two records that contradict each other now give the later lock and no vote to send again. Without that, [AFolderWithASignatureThatNeverLeftContradictsNothing](../ibft-tests.md) printed `it would send a vote that contradicts one that has left` and `it has forgotten what it signed`. With it, the same seeds and 100 more gave no double vote and no fork.
  A second review broke this mend by putting the folder of the crash back twice. The first start had copied that folder's last signature to the watermark, so the second saw no contradiction, and would send the vote. Records at one position whose votes differ now count as contradicting too. Without that, the same test printed `put back twice: it would send a vote that contradicts one that has left`. A one-off model of the two records, with 400,000 random histories of crashes and of rollbacks of one disk, gave 238 double votes before this change and none after. It lost no lock, and dropped no vote without a rollback. A third review ran that test, and otherwise only read this last change. It found no double vote, since the change can only drop votes and leaves the position and the lock alone. It found no halt after a blackout: without a rollback, two records at one position are copies of one write, so their votes agree.
- About one seed in ten stopped beside the silent liars, each with a dealer locked at that height. That was [bug 101](101-locked-dealer-on-an-old-folder.md).

It found no halt without a rollback. With one seat of four silent, it cut the power of all other nodes, tearing writes, at each of the first 600 writes of the founding and of a handover, which covers both (`TestABlackoutInTheFoundingBesideASilentSeat`, `TestABlackoutInAHandoverBesideASilentSeat`). No node took its files for old or was locked out, and saving resumed each time.

It also checked the changed tests. The one with the liar is as strict as before: it fails if the node ignores its watermark. By reading, the two fuses leave out only writes that did not exist before, so each earlier crash point remains, and `TestRunbook` still asserts all that it did.

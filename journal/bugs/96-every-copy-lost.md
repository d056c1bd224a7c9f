# 96. A block that rots on every node, or keys or signing records lost on 22 dealers, stop the ledger

**Status: a limit.**

**Found by.** It was admitted as a limit in the documents of 1724c7b, and the record does not say who first saw it. An independent review of storage, and an independent review of ordering, confirmed it by reading.

**How it showed.** Reviews found the three cases by reading. Each takes more than the fault model allows. The ledger stops, and gives no wrong answer.

**Cause.** What is needed has no copy left.

- **A block.** Later blocks name it by its hash, and the state after it follows from its contents. To go on without it would drop trades that have receipts, or a revocation.
- **Voting keys.** New keys take a block, and a block takes 43 of the old ones. Any rule that let fewer dealers replace them would serve 21 liars and one side of a partition as well.
- **Signing records.** 22 dealers that do not know what they signed and 21 liars are a quorum. They may have sealed a block of which no honest disk has a trace.

**Fix.** A last block that is damaged in every log stopped the ledger for good, although each dealer had a sealed copy beside its [watermark](../../docs/spec/storage.md#the-watermark). A node that mends its history now tries that copy,
and checks it like a fetched block. A last block that every log has lost without a trace is decided again from its voters' locks (`TestALastBlockThatEveryLogHasLostIsDecidedAgain`).

A signing record has a copy in the watermark too, so 22 lost `engine` folders no longer mean that the bytes are gone. Ordering still waits for [the operators' consent](../../docs/runbook.md#lost-signing-record), because one copy alone cannot show that it is not old. But a dealer whose watermark was neither lost nor restored then goes on from that copy, and risks no double vote.

An older block or a manifest whose copies hold all of it between them is rebuilt by `sealed mend`, and nodes stagger their scrubs ([the design](../mending.md)).

**The limit.** No fix exists where every copy has lost the same bytes, and more of them than can be guessed.

**Lost voting keys.** The argument covers only what dealers can do among themselves. Each seat's operator could be allowed to name a new voting key with no block, but a stolen operator's key would then be a vote at once. That was not tried. Saved trades stay readable while 22 dealers have their shares.

**Damage that gives no sign** can also take every copy. A node learns of zeros in the middle of a file only by reading, and meanwhile counts among the faulty. [Bug 130](130-a-lost-end-of-the-log-lost-columns.md) follows up the signs that there are. Staggered scrubs shorten the wait for shared damage about 85 times, and nothing ends it. `TestDamageInTheMiddleOfAFileIsNoticedWithNoReader` is expected to fail, and prints `the store claims a column that it has lost`.

**Tests.** Without the fix, `TestALastBlockThatEveryLogHasDamagedIsMended` printed `n0 is not fit` after two minutes on real processes, and `TestADealerMendsItsLastBlockFromBesideItsWatermark` printed `the node has 4 blocks, want 5`.
`TestNobodyDeniesALastBlockThatEveryNodeHasDamaged` needs a block with no copy left, so it now removes those beside the watermarks too. Its assertions are the same.

`TestTheLedgerGoesOnAfterALossOfEveryCopy` is expected to fail in each of the three cases, on real processes, and prints `no quorum of dealers votes again`. The controls are `TestNobodyDeniesALastBlockThatEveryNodeHasDamaged`, `TestSecretsBeyondMendingAreKept` and `TestADealerWithoutItsEngineFolderAbstainsAndComesBack`.

**Cost.** One read of that copy for each block that a node's own log cannot supply.

**Attempts to break it.** An independent review checked the three arguments, and saw each case fail with its symptom. It and a later review found the first too wide, for a last block and for copies that are damaged at different bytes. A third found the second too wide. An independent tester flipped a bit of the last block in every log that had it, in 9 blackouts of eight real nodes: after a trade, a revocation or a handover, with one good copy beside a watermark or none, and with kills during the mending. With a copy, all were ready within 3 s, every trade was read and the revocation stood. With none, readers got `unavailable` until one was put back.
The tester found the changed test as strict as before: it still fails if nodes overlook a missing last block, and the new test covers its old setting.

An independent tester made `sealed mend` write a false block. With a closing block lost from every copy, it went on with the former committee, and took that one's seal on a forged last block. It now rebuilds no block whose committee it does not know. Without that, `TestAFormerCommitteeSealsNothingBeyondALostClosingBlock` printed `block 14 is false`.
On eight real nodes the tester flipped three random bits in every copy of every block, through a handover. The command mended all 21 blocks, and the ledger went on. Three standbys each had about half of their 42 blocks damaged, the first and the last included, and were killed six times soon after starting. All were mended with no reader. By reading, no seal can mix rounds, since each signature is checked against one round's vote and the whole seal is checked again.

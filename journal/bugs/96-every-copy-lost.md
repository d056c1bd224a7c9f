# 96. A block that rots on every node, or keys or signing records lost on 22 dealers, stop the ledger

**Status: open.**

**Found by.** It was admitted as a limit in the documents of 1724c7b, and the record does not say who first saw it. An independent review of storage, and an independent review of ordering, confirmed it by reading.

**How it showed.** Reviews found the three cases by reading. Each takes more than the fault model allows. The ledger stops, and gives no wrong answer.

**Cause.** What is needed has no copy left.

- **A block.** Later blocks name it by its hash, and the state after it follows from its contents. To go on without it would drop trades that have receipts, or a revocation.
- **Voting keys.** New keys take a block, and a block takes 43 of the old ones. Any rule that let fewer replace them would serve 21 liars and one side of a partition as well.
- **Signing records.** 22 dealers that do not know what they signed and 21 liars are a quorum. They may have sealed a block of which no honest disk has a trace.

**Fix.** None for the general case. The argument is too wide in two places. A last block that every log has lost without a trace is decided again from its voters' locks (`TestALastBlockThatEveryLogHasLostIsDecidedAgain`). A last block that is visibly damaged everywhere could be too, which was not attempted.

And a signing record now has a copy in the [watermark](../../docs/spec/storage.md#the-watermark), so 22 lost `engine` folders no longer mean that the bytes are gone. Ordering still waits for [the operators' consent](../../docs/runbook.md#lost-signing-record), because one copy alone cannot show that it is not old. But a dealer whose watermark was neither lost nor restored then goes on from that copy, and risks no double vote.

**Tests.** `TestTheLedgerGoesOnAfterALossOfEveryCopy` is expected to fail in each of the three cases, on real processes, and prints `no quorum of dealers votes again`. The controls are `TestNobodyDeniesALastBlockThatEveryNodeHasDamaged`, `TestSecretsBeyondMendingAreKept` and `TestADealerWithoutItsEngineFolderAbstainsAndComesBack`.

**Cost.** None.

**Attempts to break it.** An independent review checked the three arguments, which hold with the two exceptions given, and saw each case fail with its symptom. A later review, by reading, found the first argument too wide in a third place. Copies of a block that are damaged at different bytes still hold all of it between them, and its hash would show a right splice. No node or tool tries that, and it was not attempted. The argument holds where every copy has lost the same bytes.

# 195. A member that was restored from a backup doubled a debt

**Status: fixed.**

**Found by.** A model's review of 8315baf, as a new user.

**How it showed.** A member was restored from what the runbook said to back up, and retried a reference. It got a second trade, and not the first receipt.

**Cause.** Only the outbox tied a reference to its trade. The runbook left that folder out, and any backup of it lacks the later trades.

**Fix.** A trade carries its reference in a form that only its author can read. An outbox notices that it is a copy or a stand-in, and then reads its slips back from the ledger, or refuses new references until `sealed member recover` has. [restored-outboxes](../restored-outboxes.md) has the design, the options and the cost.

**Tests.** `TestARestoredMemberGetsItsFirstReceipt` and `TestOnALongLedgerARestoredOutboxRefusesUntilItIsRecovered`, each for three kinds of backup. `TestARestoredDraftThatWasPassedOnIsNotMadeAgain`, `TestARestoredOutboxMakesNoTradeWithoutAQuorum`, `TestARecoveredTradeWithNoMarkIsNotRepeatedUnasked`, `TestAnOutboxThatWasNotRestoredNeedsNoRecovery`, `TestAMarkLinksNoTradesAndRepeatsNoSecret`, and the transcript `restored-member.txt`.

**Attempts to break it.** An independent tester doubled a debt on real processes, even after `recover`, with a backup of a running member. `tar` listed the outbox, a trade was made, and `tar` then read the files. The copy had the new stamp and not the new slip, so the search began after that trade.

The stamp's position is now also the name of an empty file, which is listed with the slips. A copy that lacks that file searches from the ledger's start. Naming the latest slip in the stamp was considered, but that slip may have been forgotten, and trades can be saved out of order. The cost is a rename for each trade. Without it `TestABackupThatIsTakenDuringATradeDoublesNothing` printed `the retry made a second trade`.

These found nothing: eight retries at once in a restored profile; six recoveries under a timer that killed them, then a handover and a second restoration; another body under an old reference; and an old body under a new one. By reading, the tester found no way to link two trades by their marks. Slips that were restored without their stamp doubled a trade, as a backup of 8315baf's outbox would, when `recover` was not run.

The cases that no outbox can notice are [316](316-a-disk-image-doubles-a-debt.md).

# 195. A member that was restored from a backup doubled a debt

**Status: fixed.**

**Found by.** A model's review of 8315baf, as a new user.

**How it showed.** A member was restored from what the runbook said to back up, and retried a reference. It got a second trade, and not the first receipt.

**Cause.** Only the outbox tied a reference to its trade. The runbook left that folder out, and any backup of it lacks the later trades.

**Fix.** A trade carries its reference in a form that only its author can read. An outbox notices that it is a copy or a stand-in, and then reads its slips back from the ledger, or refuses new references until `sealed member recover` has. [restored-outboxes](../restored-outboxes.md) has the design, the options and the cost.

**Tests.** `TestARestoredMemberGetsItsFirstReceipt` and `TestOnALongLedgerARestoredOutboxRefusesUntilItIsRecovered`, each for three kinds of backup. `TestARestoredDraftThatWasPassedOnIsNotMadeAgain`, `TestARestoredOutboxMakesNoTradeWithoutAQuorum`, `TestARecoveredTradeWithNoMarkIsNotRepeatedUnasked`, `TestAnOutboxThatWasNotRestoredNeedsNoRecovery`, `TestAMarkLinksNoTradesAndRepeatsNoSecret`, and the transcript `restored-member.txt`.

**Attempts to break it.** None yet.

There remain [cases that no outbox can notice](../restored-outboxes.md#what-remains).

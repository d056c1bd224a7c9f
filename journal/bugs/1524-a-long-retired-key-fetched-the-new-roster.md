# 1524. A key that was retired long ago fetched the new ledger's roster

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** While a new ledger was on roster 1, a removed member's key got every card, with those admitted after its removal.

**Cause.** A gateway gives a key the roster that retires it, and since 1511 roster 1 retires every key that the old ledger had retired.

**Fix.** `mayFetchRoster` refuses a card that never held on this ledger.

**Cost.** None. A gateway of 0.4.0 still gives such a roster out.

**Test.** `TestAKeyThatAnEarlierLedgerRetiredGetsNoRoster`.

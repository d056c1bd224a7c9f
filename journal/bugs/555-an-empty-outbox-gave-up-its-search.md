# 555. An empty outbox gave up its search, and doubled a trade

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** On a ledger of 150 trades, a lost outbox saved another body under an old reference. With the archives away it repeated a trade of e4252846.

**Cause.** The search of a new folder had been merged with the check at each start. It so got 2 s, and stamped the folder as complete after any error.

**Fix.** Up to 20,000 trades, that search ends or fails the call, as in e4252846. It keeps its progress.

**Cost.** A new folder on a short ledger waits for the archives.

**Tests.** `TestAnEmptyOutboxSearchesAShortLedgerHoweverLongThatTakes`.

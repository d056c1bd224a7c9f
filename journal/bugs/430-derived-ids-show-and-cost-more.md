# 430. Derived IDs show more, and cost more

**Status: fixed in part.**

**Found by.** An independent tester, a model, on real processes and by the store's benchmark.

**How it showed.** Two outboxes of one member that use a reference for equal trades get one trade, even if each forgot it. A member that has replaced its key has the dealers deny an ID before each trade, which on a quiet ledger marks that trade. A dealer's check for duplicates grows with history.

**Cause.** These are the price of [derived IDs](../derived-ids.md#what-it-costs).

**Fix.** Former keys are looked up for a week only. Overlapping a dealer's reads of its index was tried and undone: with 10 million IDs it took 11.3 µs against 12.7, for 26 µs of CPU against 15.

**Left.** A second outbox cannot be told from one that replaces a lost one, and a salt for each folder would double that one's retries. No workload saves through outboxes, so their rate on a long ledger is not measured.

**Cost.** After that week, only a search finds a lost trade of a former key.

**Tests.** `TestAFormerKeyIsNotLookedUpForEver`. `TestAReferenceThatOneOutboxForgetsIsFreeInAnother` is expected to fail.

# 430. Derived IDs show more, and cost more

**Status: fixed in part.**

**Found by.** An independent tester, a model, on real processes and by the store's benchmark.

**How it showed.** Two outboxes of one member that use a reference for equal trades get one trade, even if each forgot it. A member that has replaced its key has the dealers deny an ID before each trade, which on a quiet ledger marks that trade. A dealer's check for duplicates grows with history.

**Cause.** These are the price of [derived IDs](../derived-ids.md#what-it-costs).

**Fix.** An outbox [refuses another's receipt](../two-outboxes.md), and makes the second trade if an outbox of its profile has forgotten the first. With a new key it searches once for the former keys' trades, and looks none up if that search covered the last week. Overlapping a dealer's reads of its index was tried and undone: with 10 million IDs it took 11.3 µs against 12.7, for 26 µs of CPU against 15.

**Left.** A ledger with over 20,000 trades in that week is not searched, so the look-ups go on for a week there, among more trades. Without them a retry is doubled. An ID from the oldest key would need none, but its thief could read every trade. Look-ups by all members would cost a quorum's signatures for each trade. No workload saves through outboxes, so their rate on a long ledger is not measured.

**Cost.** After that week, only a search finds a lost trade of a former key. The first trade with a new key can wait 10 s.

**Tests.** `TestAFormerKeyIsNotLookedUpForEver`. `TestOnAQuietLedgerANewKeyMarksNoTrade`, `TestAnOutboxNeverPassesOffAnothersReceipt`, `TestAReferenceThatOneOutboxForgetsIsFreeInAnother`. `TestOnABusyLedgerANewKeyMarksNoTrade` is expected to fail.

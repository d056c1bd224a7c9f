# 430. Derived IDs show more, and cost more

**Status: fixed in part.**

**Found by.** An independent tester, a model, on real processes and by the store's benchmark.

**How it showed.** Two outboxes of one member that use a reference for equal trades get one trade, even if each forgot it. A member that has replaced its key has the dealers deny an ID before each trade, which on a quiet ledger marks that trade. A dealer's check for duplicates grows with history.

**Cause.** These are the price of [derived IDs](../derived-ids.md#what-it-costs).

**First fix.** An outbox [refuses another's receipt](../two-outboxes.md), and makes the second trade if an outbox of its profile has forgotten the first. With a new key it searches once for the former keys' trades, and looks none up if that search covered the last week. A dealer [overlaps its reads of the index](../undated-ids.md), so a check takes 20 µs at 100 million IDs, where it took 40.

**What that left.** A ledger with over 20,000 trades in that week is not searched, so the look-ups go on for a week there, among more trades. Without them a retry is doubled. An ID from the oldest key would need none, but its thief could read every trade. Look-ups by all members would cost a quorum's signatures for each trade. Once the index has outgrown a dealer's memory, outboxes alone do not reach the peak: one disk gave 6,000 checks a second.

**Cost.** After that week, only a search finds a lost trade of a former key. The first trade with a new key can wait 10 s. A dealer's cache has 24 MB more.

**Fix.** An [order's key](../order-keys.md) carries its time. A dated key asks a retired card only for ten minutes after its retirement, however busy the ledger is, and dealers check its ID in memory.

**Left.** A key with no time asks every retired card until `first_card` is set, and dealers look for its ID on disk.

**Tests.** `TestANewKeyMarksNoDatedOrder`. For dealers, `TestANewIDCostsNoReadOfAWholeFilter` and `TestSearchesOfTheIndexShareTheirWaitsForTheDisk`. `TestANewKeyMarksNoOrderWithNoTime` and `TestANewUndatedIDIsNotLookedForOnDisk` are expected to fail.

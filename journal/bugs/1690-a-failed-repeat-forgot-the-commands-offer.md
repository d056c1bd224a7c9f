# 1690. A failed repeat made the agent forget the command's offer

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, before the release of 0.4.1.

**How it showed.** The command signed an offer of 9,000 Wh. The same key and terms then went to the agent in an outage, and got 503. The agent signed 9,000 Wh more, and 18,000 were billed under a limit of 10,000.

**Cause.** The agent stored an offer before its pledge, and took it back if the pledge failed, unless it had counted before. It asked that before it had read the command's notes.

**Fix.** An offer is only reserved in memory while its pledge waits, and is stored afterwards. A failure ends the reservation and touches nothing else. See [the entry on limits](../a-controllers-limits.md#what-the-count-still-missed).

**Cost.** Each new offer writes and removes one byte with no sync, so that a full disk is still found before the pledge uses up the key. That was not timed.

**Test.** `TestAReservationCountsOnlyInMemoryAndUndoesNothingElse`, and the scene `repeated offers` of `TestAControllerNeedsOnlyTheAgent`.

# 1693. An offer under a key with no time was its own rival

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, before the release of 0.4.1.

**How it showed.** An offer of 6,000 Wh under a UUID was repeated after a kill during its pledge, or after `agent/keys` was lost. The repeat got `over_limit` under a limit of 10,000.

**Cause.** Such an offer's expiry comes from its pledge, so a trial with another expiry, and so another ID, stood for it meanwhile. The trial was stored, and counted beside an earlier trial or the real offer.

**Fix.** A trial is only reserved in memory, as in [1690](1690-a-failed-repeat-forgot-the-commands-offer.md). If it is refused, and a deal counts that differs from it only in its expiry, the agent fetches the pledge and judges the real offer. See [the entry on limits](../a-controllers-limits.md#what-the-count-still-missed).

**Cost.** None. Such an offer now costs one synced commitment, where it cost two.

**Test.** `TestAReservationCountsOnlyInMemoryAndUndoesNothingElse`, and the scene `repeated offers` of `TestAControllerNeedsOnlyTheAgent`.

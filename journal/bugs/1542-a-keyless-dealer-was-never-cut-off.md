# 1542. A dealer without keys was never cut off

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A dealer lost both copies of its secrets, and was later cut off. After 40 s, and 24 blocks behind, it still said that it was stocked.

**Cause.** A dealer judges its contact by its term's links, and one with no term counted as in touch.

**Fix.** It goes by the dealers' statuses, as a standby does, and its own status does not count.

**Cost.** After 6 s with no word it asks one dealer a second.

**Tests.** `TestADealerWithNoKeysIsCutOffWhenNoOtherAnswers`.

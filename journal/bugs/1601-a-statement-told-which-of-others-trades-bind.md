# 1601. Any member could learn which trades of others bind nobody

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A member with no grant and no trade asked for its own statement as of two neighbouring positions. The count of refused trades differed exactly if the later one was a withdrawal, a late acceptance or junk.

**Cause.** The count was of all members' trades, within a closing that the caller chooses.

**Fix.** One member's statement counts only the refused trades that name it, whoever asks.

**Cost.** One more look-up of the member's list for each stretch that has a refused trade.

**Test.** `TestAMembersStatementCountsNoRefusedTradeOfOthers`.

# 1608. One broken connection hid a recovered deal from its parties' own statements

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The connection to PostgreSQL broke after the server had committed a recovered trade, and before its answer came. The statement of all members had the deal. The seller's own, and its inbox, did not, and both exited with 0.

**Cause.** The office took the error for a commit that had failed, logged it, and went on. So the members' lists in memory never got the trade. The storing of a stretch had the same gap.

**Fix.** Any error from the commit of a write ends the office, which answers nothing more. At its next start it builds its memory from the tables. The migration from version 3 adds each returned trade to the stored lists again.

**Cost.** Such a fault costs a restart, as it already did for new trades.

**Test.** `TestACommitOfUnknownOutcomeEndsTheOffice`.

# 281. A crash left a draft of the index that no test knew

**Status: fixed.**

**Found by.** `TestABitInEveryFile`, once, in its scene of a crash in the middle of a vote.

**How it showed.** `UNKNOWN KIND: n2 keeps history/index/incoming`. No data was at risk.

**Cause.** The index writes a table under that name before it takes the table in, and the crash fell in between. Other drafts end in a suffix, by which the test passes over them.

**Fix.** This draft has the suffix too. The test is unchanged.

**Tests.** None forces a crash at that instant.

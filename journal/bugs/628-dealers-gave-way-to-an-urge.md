# 628. Dealers gave way to an urge that was not allowed

**Status: fixed.**

**Found by.** A developer, a model, by reading [urgent renewals](../urgent-renewals.md) against e4252846's promises. It was shown on a real voter in a test, and not on processes, since no liar of the lab proposes urges.

**How it showed.** With only version 2 allowed, a dealer of four refused a block with an urge four times, and then voted for it. So a lying operator that could hold up one height could have an urge sealed during an upgrade. That stops every node of e4252846, and bars going back.

**Cause.** The check shared the counted refusals of version 1's notes, which give way so that a lock from before that upgrade can end.

**Fix.** A dealer prepares such a block with a doubt, however often it comes. More than half of the seats must have none, so one honest dealer must allow urges.

That also helps where honest dealers differ, because some followed the founding with e4252846. Those now count toward the quorum, so an urge needs 33 that allow it in place of 43. At four seats that is still three.

**Cost.** None.

**Tests.** `TestNoNumberOfProposalsWinsAnUrgeThatIsNotAllowed`. Before the fix, proposals 4 to 9 got a vote.

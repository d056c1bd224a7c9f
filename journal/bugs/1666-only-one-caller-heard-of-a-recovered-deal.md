# 1666. Of two programs at one agent, only the first was told of a recovered deal

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** Two programs shared a watch, a few trades apart. The second never heard of a deal that was written off, recovered and billed.

**Cause.** The feed kept one cursor for each returned trade, that of the first caller to be told.

**Fix.** It keeps its own position at the return, and tells every caller that may have passed the trade before then. Only the page that reaches that position tells, since a caller that goes back would otherwise be sent back at every page.

A second tester found that a watch which is still catching up may be behind a caller that joins it later. So that position moves on until the watch is current.

**Test.** `TestEveryCallerThatPassedAReturnedTradeIsTold`.

# 1940. A listing stayed with the office that lacked a trade

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Only the second of two offices had read a deal before it was written off. `sealed inbox` listed the first office's trades without it, named the span on standard error, and exited with 0.

**Cause.** Only statements asked which office has such a trade ([1612](1612-a-statement-stayed-with-the-office-that-lacks-a-trade.md)).

**Fix.** A page is held back until its end, which names the office's losses. At the first page that names one which the query may select, the listing asks the offices what they lack, as a statement does, and repeats the page at the one that has the most.
Statements now go by the most as well, where they had stayed with the first office unless another had all. The losses that a page names cannot make that choice, since an office of 0.4.0 names none, and would seem to lack nothing.

If each of two offices lacks a span that the other has, a listing still lacks one of them, and says so. Joining two offices' pages would not do, since a lost cancellation also changes what the other entries say.

**Cost.** A listing that meets a loss, by a member of several offices, makes one call to a gateway and one to each office. No other listing costs more.

**Test.** `TestAStatementTurnsToTheOfficeThatHasATradeWhichIsWrittenOff`, which now lists the inbox too.

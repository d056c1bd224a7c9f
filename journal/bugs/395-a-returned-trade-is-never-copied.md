# 395. A written-off trade that returned was never copied to the archives

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Two archives lost a file while a third operator was down, and the stuck trades were written off. The third returned, and they could be read. Eight passes of the scrub copied nothing, and one more loss destroyed them.

**Cause.** A file that rightly left a batch out passed every check for ever.

**Fix.** The scrub asks the dealers for every written-off batch that a file leaves out, and every node for four of them. If one is supplied, the file counts as lost, and is made again with all that can be had. What the old copy has is never left out of the new.

**Tests.** `TestAWrittenOffBatchThatReturnsIsCopiedAgain`.

**Cost.** Those searches, in each pass.

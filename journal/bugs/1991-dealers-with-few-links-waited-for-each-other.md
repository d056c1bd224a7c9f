# 1991. Dealers that all had few links waited for each other's spares

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Five of 16 dealers were dead, and each of the others had links to four. Every trade of 40,000 bytes took 22 s.

**Cause.** By the fix of bug 1920, each asked its neighbours for the spares that they had fetched. A dealer answered only once its own search had ended, so each waited 4 s for every neighbour, which was waiting too.

**Fix.** A dealer that has nobody left to ask singly is *stranded*, and answers at once with what it has. A prompt answer that has only a part is not held against it.
The tester's trial only offered the columns early. But they were served only if they were nearly enough, and a dealer of a larger committee needs a few from each of several neighbours.

**Cost.** A dealer that is more than two links from the signers that it needs may get too few at first, and then waits for the gateway to deliver again. A neighbour on 0.4.1 gives nothing.

**Tests.** `TestLargeTradesArePromptThoughManyDealersHaveFewLinks`.

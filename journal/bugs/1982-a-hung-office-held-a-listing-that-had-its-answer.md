# 1982. A hung office held a listing that had its answer

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** After a write-off, a frozen second office held each listing for 10.5 s, of the 30 s that it was allowed, although the first had answered.

**Cause.** The search for an office with more written-off trades ([1940](1940-a-listing-stayed-with-the-office-that-lacks-a-trade.md)) used the turns of a call, in which the last office has the whole wait because nothing else is left.

**Fix.** Each office has 3 s to prove its key in that search, for statements too. A listing asks only up to the last written-off position, so an office that is behind the ledger need not catch up to answer.

**Cost.** A hung office still costs such a listing 3 s: it took 3.5 s in place of 0.5. A busy one that needs longer is passed over, and the answer then says what it lacks.

**Test.** `TestAListingThatHasItsAnswerGivesAHungOfficeOneShortTry`.

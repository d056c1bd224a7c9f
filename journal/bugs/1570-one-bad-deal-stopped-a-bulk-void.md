# 1570. One bad deal stopped a bulk void

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A deal that was written off, or half voided for another reason, ended `deal void --member` in every run, and most of a thief's other deals stayed billed.

**Cause.** The first error cancelled all other voids. `deal adjust` had a loop of its own, which passed over one kind of error.

**Fix.** Both use `bulk.Each`, which goes on after any failure for as long as the ledger answers. They then name what is left. `deal.Void` finishes a void that was begun, saved or queued, with that void's own reason, and takes a whole one as done.

**Cost.** Deals that time out, as when their archives are down, are each waited for, 64 at a time.

**Test.** `TestBadDealsHoldUpNoOther`, `TestAVoidThatMeetsANewKeyIsSavedAgain` and `cmd/sealed/testdata/readings.txt`.

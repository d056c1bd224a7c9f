# 1645. A freed reference swallowed an equal order

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Under 0.3.0 a member freed the reference `daily` by deleting its slip. After the upgrade the next day's equal order got the old receipt, with exit 0.

**Cause.** The search finds a reference whether its slip was lost or deleted, and a lost one must get its receipt.

**Fix.** The old outbox's `stamp` tells the two apart, since it says up to which position no slip was lost. An equal order under a freed reference gets `replayed`.
The first version also refused a trade that was written off while its outbox was recovered, and so never had a slip. The stored ledger of 0.3.0 showed that, and such a trade now keeps its receipt.

**Cost.** A true repeat of an order whose slip was deleted gets its receipt with that error.

**Test.** `TestAReferenceThatWasFreedSwallowsNoEqualOrder`.

# 1519. A split that the caller had kept was sent for a replaced audit key

**Status: fixed.**

**Found by.** It was what [988](988-a-first-split-for-an-old-audit-key.md) had left.

**How it showed.** By reading, and then in a unit test: `SaveSplit` sent a split of any age, so a gateway got a ciphertext that the old audit key opens.

**Cause.** The lease guarded the making of a split, and not its sending.

**Fix.** `SaveSplit` takes the lease, and refuses a split whose epoch has another audit key than the latest committee. `apply` says that members may use the old key for five minutes more.

**Cost.** A caller that has been idle for a term makes one more call. The five minutes stay: closing them takes a proof of the tip before every trade ([the lease](../the-committees-lease.md)).

**Test.** `TestASplitThatWasKeptIsNotSentOnceItsAuditKeyIsReplaced`.

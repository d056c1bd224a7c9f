# 305. A void that met a change of key could never be completed

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Every repeat said that it binds nobody.

**Cause.** Its reference is fixed, and stayed with the void trade.

**Fix.** `Void` goes on under a reference that is named for that trade. An acceptance that meets the same fate still needs a new offer.

**Cost.** None.

**Tests.** `TestAVoidThatMeetsANewKeyIsSavedAgain`.

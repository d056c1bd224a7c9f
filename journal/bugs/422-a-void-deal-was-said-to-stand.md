# 422. A void deal was said to stand

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `deal void` was repeated with its reason typed otherwise, and said that the deal stands.

**Cause.** That sentence was added to every error.

**Fix.** `replayed` now says that the void was begun with another reason.

**Cost.** None.

**Tests.** `TestAVoidThatMeetsANewKeyIsSavedAgain`.

# 1720. A version rose after `apply` had confirmed its withdrawal

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `allow-version 2` was ordered during a handover's notice. `apply` exited 0, and four blocks later the ledger was at version 4 for good.

**Cause.** The next version is fixed when the notice begins, and `apply` looked only at later decrees.

**Fix.** For a version below this build's, `apply` waits until f + 1 dealers have the decree's block and are in no notice, and then surveys again. It fails as `replayed` if a higher version has come into force since the decree. One that was in force before is named, and is no failure: the first form failed then too, and the transcript `undone-version.txt` caught it. The ledger's rule is unchanged, since nodes of two releases must agree on it.

A first fix asked the dealers for their hint of the coming committee. Only nodes and gateways may ask that, so every timely withdrawal ended as `unconfirmed`, which the run without the trigger showed. The handover's phase is in a node's public status.

**Cost.** One more call to each dealer, one survey, and the rest of any notice, for such decrees alone.

**Test.** `TestAWithdrawalIsConfirmedOnlyIfNoHigherVersionIsFixed`.

# 1720. A version rose after `apply` had confirmed its withdrawal

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `allow-version 2` was ordered during a handover's notice. `apply` exited 0, and four blocks later the ledger was at version 4 for good.

**Cause.** The next version is fixed when the notice begins, and `apply` looked only at later decrees.

**Fix.** For a version below this build's, `apply` asks the dealers for the coming committee, and then surveys again. It fails as `replayed` if a higher version is in force, or f + 1 dealers say that one is fixed. It succeeds only if f + 1 say that none is. The ledger's rule is unchanged, since nodes of two releases must agree on it.

**Cost.** One more call to each dealer and one survey, for such decrees alone. The dealers' word is a hint: a lagging honest dealer beside f liars could still hide a notice.

**Test.** `TestAWithdrawalIsConfirmedOnlyIfNoHigherVersionIsFixed`.

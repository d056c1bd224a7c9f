# 1635. A withdrawal said that a late acceptance binds

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An acceptance was saved after its offer had expired. Its withdrawal got `too_late`, as for a deal that stands.

**Cause.** The withdrawal held the winning trade only against the roster.

**Fix.** Both SDKs parse that trade. An acceptance that came too late, or has a wrong signature, ends the key, so the withdrawal succeeds.

**Cost.** None.

**Test.** `TestAnAcceptanceThatCameTooLateDoesNotStandInAWithdrawalsWay` and `TestTypeScriptAcceptsAnOfferOnce`.

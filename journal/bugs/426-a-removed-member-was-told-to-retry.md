# 426. A removed member was told to retry for ever

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Its new order got `unavailable` and exit 75, or 202, where e4252846 said `unknown_member`.

**Cause.** The outbox's check came first, and turned every refusal into doubt.

**Fix.** If every gateway refuses a member that awaits no new key, and its folder shows no restoration, that is final.

**Cost.** A member that was both removed and restored from an image is refused for a trade that is saved. No gateway would tell it otherwise.

**Tests.** `TestARemovedMemberIsNotToldToRetry`.

# 307. A failed acceptance was said to stand

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A new offer under the key of one that had expired, or was withdrawn, got `replayed`.

**Cause.** Nothing freed the key.

**Fix.** The key's record names the reference, and lapses if that is unsent and not queued.

**Cost.** None.

**Tests.** `TestAWithdrawnAcceptanceFreesItsKey`.

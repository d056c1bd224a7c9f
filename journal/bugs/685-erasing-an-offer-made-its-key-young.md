# 685. Erasing an offer's terms made its key's file young

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A job deleted the files of `agent/keys` by age, as e4252846 advised. It missed them, and next week's offer under the same key got `replayed`.

**Cause.** [The erasure](421-an-offers-key-was-only-a-file.md) rewrote each file, which gave it a new time.

**Fix.** The file gets its time back.

**Cost.** None. A crash between those two steps leaves one file young.

**Test.** `TestAnAgentErasesTheTermsOfAnExpiredOffer` now checks the time too.

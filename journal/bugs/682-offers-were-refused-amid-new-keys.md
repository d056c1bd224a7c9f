# 682. The agent refused offers and reads for good while a new key awaited its decree

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Between `member replace-key` and its decree, offers, cancellations and reads got 422 `unknown_member`, which is final. Trades waited.

**Cause.** Only the operations that save told that case apart. They also looked at the roster after the refusal, so by reading, a decree that came in between made the refusal final for them too.

**Fix.** Every operation answers `unavailable` then, and goes by the roster that it had before the call.

**Cost.** The first request after the decree may get 503 for a wrong name, and its repeat 422.

**Test.** `TestAnAgentRefusesNoOfferForGoodWhileANewKeyAwaitsItsDecree`. The decree that comes in between has none.

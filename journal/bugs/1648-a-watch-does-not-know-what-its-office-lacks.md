# 1648. A watch does not know what its office lacks

**Status: open.**

**Found by.** A model, by reading, while it fixed the same fault in the agent's answer about an offer.

**How it showed.** An acceptance is written off before the office has read it. `News.Lapsed`, TypeScript's `lapsed` and the `time` of the agent's page then say that its offer has lapsed.

**Cause.** A watch's frames do not say which trades the office lacks.

**What was tried.** The call about an offer now says so ([1632](1632-a-lost-acceptance-made-its-offer-lapse.md)). A watch needs a new frame for it, and its caller must give the time at which the offer was made, or no offer would ever lapse again. Neither is built.

**Test.** `TestAWatchCallsNoOfferLapsedWhoseAcceptanceIsWrittenOff`, which is expected to fail.

# 1648. A watch does not know what its office lacks

**Status: fixed.**

**Found by.** A model, by reading, while it fixed the same fault in the agent's answer about an offer ([1632](1632-a-lost-acceptance-made-its-offer-lapse.md)).

**How it showed.** An acceptance is written off before the office has read it. `News.Lapsed`, TypeScript's `lapsed` and the `time` of the agent's page then say that its offer has lapsed, and `inbox --follow --until` calls its period whole.

**Cause.** A watch's frames did not say which trades the office lacks.

**Fix.** The frame `Losses` does, and `fate.Of` is given them. The agent stops a page's time at a loss during which one of its own offers was open, and `--until` fails with `written_off`.

**Cost.** An offer does not say when it was made. So while an office lacks any trade, `News.Lapsed` is false for every later offer, and its caller needs `News.Fate` with `Made`. An office of 0.4.0 sends no losses, so a watch there is wrong as before until that office is upgraded.

**Test.** `TestAWatchCallsNoOfferLapsedWhoseAcceptanceIsWrittenOff`, `TestAPagesTimeStopsAtALossThatMayHaveAcceptedAnOffer` and `TestAPeriodWithUnreadTradesIsNotWhole`.

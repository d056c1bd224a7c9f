# 680. An upgrade failed a queued trade with a tab in its key

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The agent of e4252846 answered 202 under the key `site<tab>7`. The new agent listed the trade as `failed`, with `malformed`, and never sent it.

**Cause.** The check that refuses a new reference with an invisible character runs when the draft is made. It took an entry of the queue for a new request.

**Fix.** An entry now records that it was taken under that rule. One that does not is first sought under its other spellings, as before, and is then saved under its very key. Not seeking them would be exactly what e4252846 did, but could double a trade that a later build had queued.

**Cost.** One field in an entry, which earlier builds ignore. Queued keys that differ only by quotes or outer spaces are one key, as the changelog says.

**Test.** `TestAnAgentSavesWhatAnEarlierBuildQueuedUnderAnOddKey`.

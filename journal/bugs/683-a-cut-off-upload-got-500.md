# 683. A cut-off upload got 500, and a paused one 400

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes. The second half showed while the first was reproduced.

**How it showed.** A body that ended before its `Content-Length` got `internal`. A caller that was paused for 30 s in the repeat of a saved trade got `malformed`, which is final.

**Cause.** The agent mapped the HTTP library's errors by their status alone.

**Fix.** The first is `malformed`, and the second `unavailable`.

**Cost.** None.

**Test.** `TestAnAgentTellsACutOffUploadFromAPausedOne`.

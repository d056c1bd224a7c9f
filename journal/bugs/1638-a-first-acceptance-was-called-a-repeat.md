# 1638. The only acceptance of an offer was called a repeat

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** While a call with no key waited, the agent or a flush sent its entry. The call then failed with `replayed`, so a script that skips repeats never acted on the deal.

**Cause.** A call counted as the first only if the ledger had taken its own draft.

**Fix.** A trade whose block is over 2 s later than a call's start is that call's. Of two calls at once only one may say so, which a lock on a file settles. The agent also knows when another process has finished its entry, and then needs no such margin. That credited other callers' trades too, and [1651](1651-two-calls-were-both-told-they-were-first.md) has replaced it.

**Cost.** An acceptance with no key makes and removes one empty file. A flush that wins within 2 s of the command's start still makes it a repeat, since the clocks may differ by that much.

**Test.** `TestAnAcceptanceThatAFlushHasSentIsNoRepeat`.

# 1581. A daily share of 0.4.0 went stale unseen

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Release 0.4.0 shared a daily reading between two deals. The new command applied the same file, one deal was cancelled, and the other was billed 2,500 Wh of 5,000.

**Cause.** The reasons of 0.4.0 name no span, and a run that found the right amount added none.

**Fix.** The command asks the office for the spans that are recorded, and adjusts a deal anew if its readings reach further.

**Cost.** One more call, if any adjusted deal's readings are longer than its delivery. Until the file is applied again the ledger does not have the span, so that is a step of the upgrade.

**Test.** `TestAShareThatNamesTooShortASpanIsAdjustedAnew`.

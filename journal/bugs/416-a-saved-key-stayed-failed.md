# 416. A saved key stayed listed as failed

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A damaged slip was mended, and its entry stayed `failed` and could not be deleted. A backup brought back a failed entry whose corrected request had been saved.

**Cause.** The repeat of a saved trade passes the queue by, and nothing else judged a failed entry again.

**Fix.** A receipt removes its key's damaged entry. A listing or a withdrawal removes a refused one whose key has been saved since.

**Cost.** A listing reads a slip for each failed entry.

**Tests.** `TestAnEntryLeavesTheOutboxOnceItsSlipIsMended`, `TestAnAgentListsNoSavedKeyAsFailed`.

# 353. A recovered trade changed a closed month, and no file, in silence

**Status: fixed.**

**Found by.** An independent tester, a model, who attacked the fix of [345](345-a-returned-trade-stays-unbilled.md) on real processes.

**How it shows.** June was closed with `--as-of 42 --lost N` at 43,200 Wh. A written-off deal returned. The same command then gave 63,200, and `--corrections` nothing, both with exit 0. A settlement's file kept the trade as written off for ever.

**Cause.** The fix of 345 recorded nothing of when a trade was posted. `settle` checked only a file's gaps.

**Fix.** The office notes its position at each return. A closed statement that has gained trades says so, and fails if `--lost` still counts them, since they would be billed twice. Corrections fail unless `--lost` counts them.
Listing them as corrections was rejected: on an idle ledger a position does not tell whether the month was closed before the return or after it.
Each run of `settle --out` asks again for its file's written-off trades, names them, and fails if one has returned.

**Cost.** Such a run takes the time of those failed reads. After a return, `--as-of` no longer repeated the statement that lacked the trade, until [446](446-as-of-did-not-repeat.md).

**Test.** `TestATradeThatReturnsChangesNoClosedPeriodInSilence`, `TestAFileIsNotWholeOnceATradeThatItLacksReturns`.

# 447. An office that was filled again changed a closed month, with exit 0

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** After the trades of [446](446-as-of-did-not-repeat.md) had returned, the office started on an empty database. `--as-of P --lost 8` gave 63,200 Wh where 43,200 were closed.

**Cause.** Only the database knows when a trade returned.

**Fix.** With `--as-of`, the caller reads the write-offs from the ledger. If the office counts some of those, and `--lost` is more than it lacks, the statement and its corrections fail. Without `--lost` they say how many count.

**Cost.** Such an office cannot repeat the short statement. Only a backup can.

**Tests.** `TestAnOfficeThatWasFilledAgainPassesNoChangedPeriodForTheClosedOne`.

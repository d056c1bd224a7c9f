# 446. `--as-of` did not repeat a statement once a trade had returned

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** June was closed at 43,200 Wh with trades written off. One returned. The same command gave 63,200 and failed, and `--corrections` listed nothing.

**Cause.** The fix of [353](353-a-return-changes-what-was-closed.md) only reported the change. A returned trade's rows have its old position, and may displace others.

**Fix.** The office records each return with how its deal stood until then. A closed statement leaves later returns out, and its corrections list them. [The design](../closed-periods.md) has the case of an idle ledger.

**Tests.** `TestAClosedPeriodRepeatsAndItsCorrectionsAddUpAsTradesReturn`, on both databases against a plain model. `TestATradeThatReturnsChangesNoClosedPeriodInSilence` now asks for the repeat, where it asked for a failure.

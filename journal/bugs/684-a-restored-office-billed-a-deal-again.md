# 684. A restored office listed a billed deal as a correction

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A written-off deal returned, and June was closed with it. The office was then restored from a backup of the time when the deal was lost. `--as-of P --corrections --lost 0` listed the deal, and exited with 0.

**Cause.** [When a trade returned](../closed-periods.md) is the database's own history, so the restored office dated the return after the closing. A statement fails if more trades were lost at its position than `--lost` says. Corrections looked only at later write-offs.

**Fix.** Corrections fail then too, and both errors say what to do after a restoration. Letting `--lost` decide which returns count, as it does in a tie, would repeat the statement. It was not built, since a caller who forgot `--lost` would get other sums with exit 0.

**Cost.** Corrections to a period that lacked trades need its `--lost`. Such an office cannot repeat the closed statement, [like one that was filled again](447-a-refilled-office-forgets-a-return.md). A later backup can, and so can an empty database if the period was whole.

**Test.** `TestARestoredOfficeGivesNoCorrectionsForATradeThatWasBilled`.

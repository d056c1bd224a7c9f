# 827. Settlement's CSV left a deal's terms empty

**Status: fixed.**

**Found by.** An independent reviewer, a model, on real processes.

**How it showed.** A deal, which is the only trade that may be billed, had no seller, buyer, price or amount in CSV.

**Cause.** Those columns are filled only for energy trades, and a deal had none of its own.

**Fix.** Eight columns follow `data`. Filling the old ones was the smaller change, but the guide lets a program sum them line by line, and a repeated acceptance or a cancellation would then be billed. A file that an earlier build began goes on with its own columns, and says so.

**Tests.** `TestCSVHasADealsTermsInColumnsOfTheirOwn`, `TestACSVThatAnEarlierBuildBeganGoesOnWithItsOwnColumns`.

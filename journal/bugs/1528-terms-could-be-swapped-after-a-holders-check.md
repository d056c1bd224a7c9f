# 1528. The terms could be swapped after a holder had checked them

**Status: fixed.**

**Found by.** A model, by reading the fix of 1509.

**How it showed.** A holder that signs `admit-old-members` without the `--old-*` flags was protected only by the operators' checks. Nothing tied the genesis under which it signed to the terms that it had checked.

**Cause.** A reveal signs the terms, so one operator that checks stops a swap. A holder signs nothing at the founding, and its check left no trace.

**Fix.** A holder's `genesis check` writes the terms' ID to `checked-terms` beside its audit key. With no flags, `sign` refuses the old members under other terms than the file beside the holder's key names.

**Cost.** A holder that never checked, or has no audit key beside its own, still rests on the operators unless it gives the flags. It has nothing by which to tell a false roster from the true one, and requiring the flags would stop every founding that follows the guide.

**Test.** `TestAHolderSignsTheOldMembersOnlyOfTheTermsThatItChecked`.

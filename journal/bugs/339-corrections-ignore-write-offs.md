# 339. Corrections ignored a later write-off

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** A late deal was lost and written off. `--corrections` gave an empty list, with exit 0.

**Cause.** Write-offs were counted only up to `--as-of`.

**Fix.** The office counts the later ones too. Corrections fail until `--lost` accounts for all, and the closed statement mentions them.

**Test.** `TestCorrectionsWithALaterWriteOffAreIncomplete`.

# 826. The `--lost` that a restored office advised billed a deal twice

**Status: fixed.**

**Found by.** An independent reviewer, a model, on real processes.

**How it showed.** A deal was written off, returned, and was billed when its month was closed. Five later trades were written off, and the office was restored from a backup that lacked the deal. It advised `--lost 14`, and with that listed the deal as a correction.

**Cause.** The advice added the later losses to the office's own count at the closing, which is false after such a restoration ([684](684-a-restored-office-billed-a-deal-again.md)). That error also lacked the warning about backups.

**Fix.** No advice repeats that count. The caller adds the later losses to the number with which it closed the period. A restored office then fails, and says to use a later backup or an empty database.

**Tests.** `TestNoAdviceRepeatsTheCountOfAnOfficeThatMayBeRestored`.

**What is left.** A caller who raises `--lost` against the warning still gets the deal again. That ends only when the tables no longer depend on when a trade returned.

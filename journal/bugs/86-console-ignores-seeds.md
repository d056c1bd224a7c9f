# 86. The console ignored `--seed`

**Status: fixed.**

**Found by.** An independent review of what an operator runs, at 1724c7b.

**How it showed.** With every node of genesis replaced and stopped, `sealed status --seed` found the ledger, and the console with the same seed showed nothing.

**Cause.** The command took the flag and did not pass it on.

**Fix.** `console.Config` has `Seeds`, which go to its observer.

**Tests.** `TestTheConsoleAsksItsSeeds`. Without the fix it printed `the console never asked its seed`. The original case was run again on real processes, with four heirs, and the console showed the ledger.

**Cost.** None.

**Attempts to break it.** An independent review read the fix, and found no fault. It ran no attack.

# 1606. After an upgrade, the office advised a closing that could never be repeated

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The archives were down during an upgrade from 0.3.0, and held one notice by `settlement`. The office called it written off, and advised `--without 1`. Once the archives were back, that closing was refused, since the ledger had written nothing off.

**Cause.** The migration used one state for a trade that is lost and for one that is yet to be read. The client believed the office's `lacks` when it made a closing.

**Fix.** An answer that a doubt can change is `unconfirmed`. The client also refuses an answer that lacks a trade which the ledger has not written off, as one from 0.4.0 may. See [doubts, and totals that are made anew](../doubts-of-a-migration.md).

**Cost.** With such a notice in an archive that is down, an office that comes from 0.3.0 gives no statement until the archive is back.

**Test.** `TestAnAdjustmentThatAnEarlierBuildPassedOverIsReadAgain`, and `TestNoClosingLeavesOutATradeThatIsNotWrittenOff`.

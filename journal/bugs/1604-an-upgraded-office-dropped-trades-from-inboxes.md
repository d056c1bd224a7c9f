# 1604. An upgraded office dropped trades from inboxes, and a watch never got them

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `settlement` had sent a member 300 notices under 0.3.0. After the upgrade, its inbox listed about 335 of 600 trades with exit 0. A watch gave about 380, and none of the rest when it resumed.

**Cause.** Any trade of `settlement` of the kind `other` may be an adjustment, so the migration replaced each by a row that was written off and named nobody. A new watch was given recovered trades only if the ledger had written something off.

**Fix.** The rows stay, and a table of doubts names them. A new watch always gets what has returned behind its cursor. In tables that 0.4.0 migrated, listings are refused until those trades are read again, and a watch that resumes from no later than the upgrade gets them as returned. See [doubts, and totals that are made anew](../doubts-of-a-migration.md).

**Cost.** A watcher may get those trades once more.

**Test.** `TestAnAdjustmentThatAnEarlierBuildPassedOverIsReadAgain`, `TestAWatchGetsTheTradesThatVersion3HadTakenOutOfItsInbox` and `TestOfficesOfEveryPastAgreeWithTheRules`.

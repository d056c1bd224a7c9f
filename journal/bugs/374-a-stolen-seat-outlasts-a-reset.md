# 374. A stolen seat outlasted its node's reset

**Status: fixed.**

**Found by.** An independent reviewer, a model, who held P29 against the runbook.

**How it showed.** After a reset the seat kept the keys that the thief had, until the next handover. The true node asked for a renewal, which the ledger opened no sooner than 15 minutes after the last attempt. Tests hid that by having the authority call a round.

**Cause.** [Escrow](../escrow.md) made every request wait, so that liars could add no epoch.

**Fix.** In [version 3](../urgent-renewals.md) the request of a dealer that has been reset opens a renewal at once. A ledger that e4252846 founded needs `allow-version 3`.

**Cost.** A new kind of note, which earlier nodes cannot read. Lying operators can add one epoch to a round for each seat that they hold. A seat's second reset in one round waits as before.

**Tests.** `TestRenewalsThatDoNotWait` and `TestLyingOperatorsAddOneEpochEachAndDelayNoEviction`. `TestAFreshCopyRaisesTheAlarmAndTheResetEvictsIt`, `TestRunbook` and the lab's thief again do without the authority.

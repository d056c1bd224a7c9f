# 373. After a lapsed draw, a moved dealer stayed cut off for 15 minutes

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it showed.** A draw lapsed, and a dealer was then moved by decree. No renewal came, so the gateways went on dialling its old address.

**Cause.** `renewalDue` waited after any lapse, even one from before the move.

**Fix.** In [version 3](../urgent-renewals.md) a move opens a renewal at once even so, once in a round for each seat. A ledger that e4252846 founded needs `allow-version 3`.

**Cost.** A new kind of note, which earlier nodes cannot read.

**Tests.** `TestRenewalsThatDoNotWait`, which shows the wait in version 2 too, and `TestAMoveBringsOneAttemptThoughThatLapses`.

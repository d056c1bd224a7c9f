# 412. A saved trade was withdrawn after a disk image

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The image held a queued entry that was saved afterwards. `DELETE` gave 204.

**Cause.** The agent took the folder's word that nothing was sent.

**Fix.** It looks up the entry's [derived ID](../derived-ids.md). If the ledger is out of reach, an entry of an earlier run is `in_doubt`.

**Cost.** After a restart in an outage, old entries cannot be withdrawn. A withdrawal can take 3 s.

**Tests.** `TestAnAgentWithdrawsNoTradeThatWasSavedAfterItsImage`.

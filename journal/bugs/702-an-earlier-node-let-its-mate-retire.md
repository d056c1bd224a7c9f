# 702. A node of e4252846 that lacked its columns let its pool mate retire

**Status: fixed.**

**Found by.** An independent tester, a model, by reading. A developer, also a model, then showed it on real processes, with a control.

**How it showed.** A standby of that build lost its machine, and was reset. While it lacked 256 columns or more, this build's `retire-node` took the only other node of its pool.

**Cause.** That build says that it owes columns only after a loss that it has noticed, and with no key folder it notices none.

**Fix.** A node that does not support version 3 counts only if it lacks no column at all, at some moment within 3 s. `status` still shows such a node as it describes itself.

**Cost.** On a busy ledger a sound standby of that build may always lack the latest columns. Its mate then retires only once it is upgraded. That was not measured.

**Tests.** `TestAnEarlierNodeThatLacksColumnsLetsNoMateRetire` failed before the fix.

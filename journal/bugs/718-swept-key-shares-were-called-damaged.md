# 718. Key shares that were being swept away were called damaged

**Status: fixed.**

**Found by.** A model that ran the promise check, once, in a node's log. It traced the cause by reading.

**How it showed.** A node that had only been killed blamed its disk, 30 ms after it had learned that its epoch was over.

**Cause.** The sweep of that epoch's key shares removed files while the start scanned them.

**Fix.** Nothing is reported of an epoch that is over.

**Tests.** `TestKeySharesThatWereSweptAreNotCalledDamaged` failed before the fix. It was not shown again on real processes.

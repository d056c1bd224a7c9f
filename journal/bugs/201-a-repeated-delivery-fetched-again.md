# 201. A repeated delivery had dealers send spares without bound

**Status: fixed.**

**Found by.** An independent tester, by reading the code.

**How it showed.** A dealer of 7 had no room for spares. Fifty copies of one short delivery made it fetch 100 columns, where 2 are needed. A repeat is free of the gateway's quota, and at 64 seats each would fetch 21 columns.

**Cause.** Only the spares on disk showed that a batch had been searched for. They are dropped at the cap and after a failed write. If they were kept, each repeat still read and hashed them all.

**Fix.** A dealer remembers for the epoch which searches have succeeded. It notes that only after the spares' sync, or a repeat would be acknowledged before they were durable.

**Tests.** `TestARepeatedDeliveryFetchesNothingThoughTheSparesWereDropped`.

**Cost.** A batch's ID in memory for each search, until a later epoch's first search.

**Attempts to break it.** A search that fails is not remembered. By reading, liars cannot make one fail, since f of the signers are honest. A new batch still makes each dealer fetch f columns, within the gateway's quota.

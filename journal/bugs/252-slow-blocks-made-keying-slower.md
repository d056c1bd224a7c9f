# 252. Slow blocks in Keying caused 4,096 handshakes, which made them slower

**Status: fixed.**

**Found by.** [The `handover` workload on shared cores](../archives-under-faults.md), and then `perf` over 128 nodes on three cores.

**How it showed.** No block came for 8.7 s. On three cores, none of the 64 offers had a block after 46 s.

**Cause.** A note that had no block after a second went to all 64 dealers, and on a young ledger it did so at once. Winners also dialled each other then.

**Fix.** [Notes go to the coming proposers](../after-a-handover.md#keying). A second cause of the stall [is open](254-a-block-full-of-offers.md).

**Tests.** `TestSlowBlocksCauseNoFloodOfHandshakes`, on a model of the phase that drives the real rules.

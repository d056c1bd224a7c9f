# 1320. A site that returns slows saving more than its loss did

**Status: fixed in part.**

**Found by.** One run of `site_outage` on [the grid](../whole-deals-on-the-grid.md#a-lost-site), with 600 nodes.

**How it showed.** The ledger saved 18,900 of 20,000 deals a second while a site was cut off for 35 s, and 13,500 in the 35 s after its return. The median wait rose to 11 s, and blocks came up to 3.6 s apart. No check of safety failed.

**Cause.** The returned pools' standbys rebuilt each missed column from 22 others, though any acknowledger's spares give it, and each fetched its own manifests. Nothing rations that.
Their machines were full, and their dealers signed too late to end the others' work on spares. Those dealers were also waited for as proposers. [The journal](../a-site-returns.md) has the figures, and says which links of this chain are only inferred.

**Fix.** A pool takes its columns from a few dealers' spares. Its standbys take manifests from the pool for 8 s, and all its nodes fetch columns at a floor while their dealer signs late.
A pool that missed a handover still rebuilds. [On larger machines](../the-grid-with-room.md#a-lost-site), one run at full size kept its limit through the return.

**Test.** `TestAReturningPoolTakesInAboutWhatItMissed` failed before, and `TestAPoolThatMissedAHandoverTakesInAboutWhatItMissed` is expected to fail. The limits are tested in `internal/node`, by `suppliers_test.go` and `yielding_test.go`.

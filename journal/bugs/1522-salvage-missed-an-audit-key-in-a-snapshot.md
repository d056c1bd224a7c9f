# 1522. Salvage missed an audit key that the surviving dealers had

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The block of `set-audit-key` was in archives that were lost. `salvage --profile` opened none of 16 whole trades, while two restarted dealers gave the key.

**Cause.** Salvage looked for boxes and write-offs only in genesis and in decrees. A dealer also has them in its snapshots.

**Fix.** Salvage reads each store's first and last snapshot. A box proves itself. Write-offs are taken only from a registry whose digest a sealed header names.

**Cost.** Two snapshots are decoded for each folder.

**Test.** `TestASnapshotStandsInForDecreesWhoseBlocksAreLost`.

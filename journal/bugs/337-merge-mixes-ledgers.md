# 337. `merge` went on with another ledger's file

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** A merged file kept five trades of a rehearsal in place of five real ones, with exit 0.

**Cause.** It compared positions, and no IDs. Shards of two ledgers had nothing to compare.

**Fix.** The output must share a trade with an input, and a shard's lines name their ledger. See [settlement's files](../settlement-files.md).

**Cost.** A shard's lines are about 90 bytes longer. To go on with a merged file from new shard files, name the old one that held its last trade too. Shards that e4252846 wrote name no ledger, so only the order of their times is checked.

**Test.** `TestAMergeKeepsToOneLedger`.

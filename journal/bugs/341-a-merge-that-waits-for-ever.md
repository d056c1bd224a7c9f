# 341. Shards of a period merged into an empty file

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** Two shards were settled with `--since`, and one had no trade. `merge` wrote nothing, and exited 0.

**Cause.** Any file that had ended was thought able to get the missing position.

**Fix.** Lines name their shard, so `merge` knows whose position it is. It fails if that shard has passed it or was not named, or if the shards were begun later than `--from`.

**Test.** `TestAMergeThatCanNeverBeWholeFails`.

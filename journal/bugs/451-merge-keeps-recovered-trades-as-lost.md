# 451. `merge` kept recovered trades as written off

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Shards were settled again after trades had returned. Merging them into the old file, or with the old shards into a new one, left 8 lines `written_off`, with exit 0.

**Cause.** It compared only IDs, which a written-off line has too.

**Fix.** Of two lines it takes the one that has the trade. It fails if an input holds a trade that the output has as written off, and it names all written-off lines.

**Tests.** `TestAMergeKeepsNoRecoveredTradeAsWrittenOff`.

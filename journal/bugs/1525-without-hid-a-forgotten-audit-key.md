# 1525. `salvage --without` hid a forgotten audit key

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With a wide `--without` and one key's file left out, whole trades came out as written off, with exit 0.

**Cause.** `isExcused` went by `--without` before it asked why a trade did not open.

**Fix.** Only `--lost-audit-key` excuses a trade that lacks nothing but its key.

**Cost.** None.

**Test.** `TestOnlyAWriteOffOrTheOperatorsWordExcusesATradeThatCannotBeOpened`.

# 1503. One trade that could not be opened allowed no books at all

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes. The case of lost columns was known from the journal.

**How it showed.** One of three audit keys was lost, and the ledger died before its one trade was written off. Salvage failed even with `--lost-audit-key`, and `--books` takes no `--from`.

**Cause.** Only a write-off excused a trade, and a lost ledger takes no decree.

**Fix.** The operator's word stands in for the decree. `--lost-audit-key` gives up that key's trades, and `--without` gives up named positions if they cannot be opened. They get the kind `written_off`, so every statement asks for its own `--without`. The same flag passes blocks that are missing within an epoch ([what salvage knows](../what-salvage-knows.md)).

**Cost.** A trade whose manifest is lost too has no ID, unless a receipt gives it.

**Test.** `TestOnlyAWriteOffOrTheOperatorsWordExcusesATradeThatCannotBeOpened`. It had required a failure for a lost key's trade with no write-off, which was this bug. It still requires one if the key is not named as lost. Also `TestMissingBlocksWithinAnEpochCostOnlyTheirOwnTrades`.

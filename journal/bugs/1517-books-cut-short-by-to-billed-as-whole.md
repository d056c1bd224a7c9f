# 1517. Books that --to had cut short billed as if they were whole

**Status: fixed.**

**Found by.** It was known from [an earlier test of salvage](../testing-salvage-and-invoices-again.md), by a model.

**How it showed.** `statement --books` exited 0, and only named the position that the books reached.

**Cause.** The books did not know that the history had gone on.

**Fix.** They record the history's last position, and whether it could be read to its end. If they stop before it, they answer only for a position that the caller names.

**Cost.** The database of an office that was behind, and books of 0.4.0, have no such record. Nothing in them shows a later trade, so they still only name their position.

**Test.** `TestARunThatStopsEarlyKnowsHowTheHistoryEnds`.

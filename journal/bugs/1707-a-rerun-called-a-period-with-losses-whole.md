# 1707. A rerun called a period with losses whole

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it showed.** `inbox --follow --cursor F --until T` was stopped, and said to run it again. That run exited 0, and neither named the span in which the member's deal was written off. A listing with `--until`, a watch without it and the agent's pages were silent too.

**Cause.** The cursor was stored past a loss, which only the end of the same run reported. An office told a listing nothing of its losses.

**Fix.** With `--until` the stored cursor stays short of a loss until `--after` passes it, so a run that is killed loses nothing either. A listing's end has the office's losses, and `Query.Lacks` picks those of a period for listings and watches alike. A listing with an end fails with `written_off`, a run with none names the span, and the agent's page has `written_off`. The agent does not fail, since its caller could then not get the trades before the span.

**Cost.** Each page of a listing reads the office's list of trades that are left out, as a question about an offer does. A rerun prints the trades behind a loss again. A run with `--until` writes its cursor at its end even if it has printed nothing.

**Test.** `TestARunFromAStoredCursorFindsTheLossesOfTheRunBefore`, `TestAPageNamesTheLossesAfterItsCallersCursor`, and the listing in `TestAStatementWithAWrittenOffTradeIsIncomplete`.

# 452. A range needed a quorum in order to begin

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With two dealers of four, `settle --to` and `--since` printed no trade, where plain `settle` printed all. `--follow --since` exited.

**Cause.** Both asked for a proven tip before the stream began.

**Fix.** Without a quorum, any sealed block from the start on serves for `--since`, and `--to` is checked at the end. A follower waits.

**Tests.** `TestARangeNeedsNoQuorumForTheTradesThatAreSealed`.

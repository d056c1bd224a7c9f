# 580. An empty node of genesis took silence for the founding

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Such a node first started on an old ledger, heard nobody for 7 s, and replayed everything.

**Cause.** At the founding no node serves until it has looked for a snapshot, so any failure of the first search passed for that.

**Fix.** A starting founder takes links, though it serves nothing. So a failed search shows a new ledger only if links to a threshold of founders were up. Otherwise the node tries for 20 s, like any other.

**Cost.** At a founding with archives, a node that starts before a threshold of founders gives no status for up to 20 s.

**Tests.** `TestANodeOfGenesisTakesNoSilenceForTheFounding`.

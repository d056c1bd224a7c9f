# 471. After a quiet spell, a liar could date a block back to the last one

**Status: fixed.**

**Found by.** An earlier review by a model, which left it [as a limit](../attacks-tried.md).

**How it showed.** By reading, and then in the test below: voters refused only dates that were ahead. A receipt could be as much too early as the ledger had been quiet, which can put a trade in the wrong period, or before an offer's expiry.

**Cause.** A lower bound had been left out so that honest dealers with slow clocks can always make a block.

**Fix.** A dealer doubts a date that is over 10 s behind its own clock, and that also leaves out over 10 s of the time since it got the last block. The second test keeps a merely wrong clock from doubting anything on a busy ledger.
It stops doubting 6 s after its first such doubt at a height, which outlasts a row of all 21 liars at the least wait.

**Cost.** Beside f silent dealers, if many honest clocks are slow, the first block after a quiet spell comes up to 6 s later.

**What is left by design.** Each liar in a row can leave out 10 s. Where turns are so slow that a row of liars outlasts 6 s, its last can still date its block back. Never to stop doubting would halt a ledger with 21 dead dealers and 11 slow clocks.

**Tests.** `TestADateThatLeavesOutAQuietSpellIsRefusedForARowOfLiars` fails without the fix. It was not shown on real processes, since no liar of the lab backdates.

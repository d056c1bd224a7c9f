# 1541. Wipes beside a fresh hang lost the spares

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One disk of seven hung, and two dealers were wiped within 10 s. Both were stocked with no spares, and those three gave none of four trades.

**Cause.** A wiped dealer took another for storing unless that said otherwise. A dealer learns of its own hang only after 10 s, and a paused one says nothing.

**Fix.** A dealer counts as storing only if it says within 2 s that it has reached the asker's height, and lacks no column. Going by seals alone was considered. But a seal needs only a quorum, so a distant dealer may sign none, and every wipe would fetch two rounds of spares for it.

**Cost.** Beside a silent or lagging dealer a wiped one is stocked 2 s later, having asked it up to eight times. It then fetches spares back to the last block that this dealer signed, four batches at a time, once.

**Tests.** `TestWipedDealersAnswerForOneThatHasJustStalled`.

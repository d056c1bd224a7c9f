# 1549. A short cut ended the debt of spares

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One dealer of seven was away. Two others were wiped in turn, and connections were reset for a second while each fetched spares. Both were then stocked with a twentieth of them, and those three gave none of 200 trades.

**Cause.** [1540](1540-a-restart-forgot-the-debt-of-spares.md) made the debt durable, but any error still settled it, and the first failed search cancelled the rest. A failed write of spares or read of a block passed for success.

**Fix.** Only a pass without an error settles the debt. A failed one is repeated after a pause that doubles from 250 ms to 16 s, and asks only for the batches that still lack spares.
A failed search keeps nothing, or the next pass would take the part for the whole. So that spares which nobody has do not keep a node unready for ever, it gives up, with the alarm,
after eight passes that failed although a quorum answered just afterwards. A cut of any length therefore uses up none of them, or one at its end.

**Cost.** A node whose spares cannot be had, or written, is stocked at least 32 s later. A pass ends at 32 failed batches, which bounds what it sends in vain.

**What is left.** Batches that are older than 32 which nobody can supply are not fetched.

**Tests.** `TestAShortCutKeepsTheDebtOfSpares`.

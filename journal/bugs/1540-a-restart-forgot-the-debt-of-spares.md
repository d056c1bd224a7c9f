# 1540. A restart forgot the debt of spares

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One dealer of seven was away. Two others were wiped in turn, and each was restarted while it fetched spares. Both were then stocked with none, and those three gave none of 200 trades.

**Cause.** The debt of spares was a flag in memory, derived at each start from the debt of columns, which is paid first.

**Fix.** It has its own file beside the watermark, `KEY.mark.debt-of-spares`. A handover in the midst of the fetch also used to end the debt, and now the next term takes it up.

**Cost.** One more synced file after a loss of history. Earlier releases ignore it.

**Tests.** `TestARestartKeepsTheDebtOfSpares`.

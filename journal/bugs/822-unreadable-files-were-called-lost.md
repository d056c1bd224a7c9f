# 822. Files that could not be read for now were called lost

**Status: fixed.**

**Found by.** An independent reviewer, a model, on real processes.

**How it showed.** With cold storage or a wrong policy at every operator, `lost_volumes` rose and the log gave positions as lost. The runbook leads from there to a write-off.

**Cause.** A copy that failed to be read for a whole wait was passed over, and a file with no other copy had only one name for that.

**Fix.** Such a file is `unreadable`, which is a flaw of its own. It is refilled, and keeps a node unready, like a lost one. It has its own gauge and alert, and the log gives no positions for it.

**Tests.** `TestFilesThatCannotBeReadForNowAreNotCalledLost`.

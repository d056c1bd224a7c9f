# 542. A wiped dealer did not vote while its own archive was down

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With one more dealer of four dead, nothing was saved until the store was back.

**Cause.** A node that joins from a snapshot owed its volumes until a survey had ended, whatever its mark said.

**Fix.** If the mark shows that it has read back all but its hot volumes from that archive, it votes and offers keys while that does not answer. It is not ready.

**Tests.** `TestAWipedNodeOffersKeysWhileTheArchiveThatItHasReadIsDown`.

**Cost.** It may sit without the columns of the volumes that were on its disk, until the archive is back.

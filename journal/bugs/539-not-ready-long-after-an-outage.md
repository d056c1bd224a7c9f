# 539. After a fourth short outage of its archive, a node was not ready for nine minutes

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The first three times it took 10 s.

**Cause.** Surveys were rationed by their number, whatever they cost.

**Fix.** Another may also begin after ten times as long as the last one took.

**Tests.** `TestASmallArchiveCountsSoonAfterEachOfManyOutages`.

**Cost.** An archive that keeps failing is surveyed for up to a tenth of the time.

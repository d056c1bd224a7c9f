# 335. A range that was stopped exited 0

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** SIGTERM reached `settle --follow --until T && bill`, which went on to bill half a period.

**Cause.** Any error after a signal was dropped, since that is how following ends.

**Fix.** Only a run with no end drops it, and only if the signal caused it.

**Test.** The transcript `shards.txt`.

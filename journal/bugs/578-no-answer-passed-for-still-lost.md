# 578. `settle --out` took no answer for "still lost"

**Status: fixed.**

**Found by.** An independent tester, a model, as a lead. It was then shown on real processes.

**How it showed.** A file had trades as written off. They returned, and the archives were out of reach at the next run, which exited with 0.

**Cause.** The fix of [453](453-a-written-off-line-needed-the-archive.md) let the line stand in silence.

**Fix.** The run names those positions at once, and still adds the new trades. It then ends with `unavailable`.

**Cost.** While those blocks are out of reach, exit 0 takes a higher `--from`.

**Tests.** `TestAFileGoesOnWhileItsWrittenOffTradesAreOutOfReach` has one more assertion.

# 453. One written-off line made every `settle --out` need the archive

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With the archives away, a run added none of the new trades.

**Cause.** The fix of [353](353-a-return-changes-what-was-closed.md) asked for those old trades first, and took any failure as final.

**Fix.** A trade whose block is out of reach cannot be rebuilt, so its line stands and the run goes on.

**Cost.** Such a run first waits out `--timeout`, for each stretch of written-off lines. A higher `--from` spares that.

**Tests.** `TestAFileGoesOnWhileItsWrittenOffTradesAreOutOfReach`.

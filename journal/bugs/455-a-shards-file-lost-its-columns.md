# 455. A shard's file that was continued without `--shard` lost two columns

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Rows of 16 columns lay under a header of 18, with exit 0.

**Cause.** Nothing compared the file's kind with the run's.

**Fix.** Such a run adds no line, and says which flag it lacks.

**Tests.** `TestAShardsFileIsNotContinuedAsAWholeSettlement`.

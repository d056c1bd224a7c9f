# 344. A follower did not notice its end

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** A shard with `--follow --until`, or a reader whose grant ended before `--to`, was still waiting 60 trades later.

**Cause.** The command tested only the trades that were yielded.

**Fix.** The stream ends at the first header or position beyond its range.

**Test.** `TestAPeriodEndsOnAnIdleLedger`.

# 1508. Salvage passed over a store that failed in mid-run, with no warning

**Status: fixed.**

**Found by.** An independent tester, a model, by reading. It was not shown on real processes.

**How it showed.** A run would stop for want of a copy, and advise more folders, although a folder that it was given had the copy.

**Cause.** Every failed read counted as an absence. A store could also fail for no fault of its own: its overlay refused writes after 4 GiB, counted over all that was ever written, and rebuilding an index rewrites it many times.

**Fix.** The first failure of each store is told, with its folder. The overlay has no limit.

**Cost.** The indexes that salvage must rebuild have to fit in memory. The old limit was for each folder, so it bounded little.

**Test.** `TestAStoreThatFailsDuringARunIsNamedOnce`. No test has a history large enough to have reached the old limit.

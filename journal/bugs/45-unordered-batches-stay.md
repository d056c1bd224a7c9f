# 45. A lying gateway fills dealers' disks with batches that are never ordered

**Status: open.**

**How it showed.** A review found it by reading, and the test below shows it. A gateway has its batches acknowledged, and never offers them for ordering. Within its quota that adds 97 GB a day to every dealer, by arithmetic, and the bytes stay after the authority has removed it.

**Cause.** A dealer writes a batch into its history before it acknowledges it, and the history's segments are never rewritten.

**Fix.** Not yet attempted. Such a batch can safely go once its epoch has closed. That takes either rewriting segments, or keeping batches in a log for each epoch until they are ordered.

**Tests.** `TestABatchThatCanNeverBeOrderedLeavesTheDisk` is expected to fail, with `three rounds later, a dealer still keeps a batch that was never ordered`.

**Cost.** None so far.

**Attempts to break it.** There is no fix to break. An independent review ran the test 12 times on a busy machine, and each run failed with this symptom.

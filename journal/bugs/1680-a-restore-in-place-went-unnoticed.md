# 1680. A restore in place went unnoticed, and the agent sold past its limit

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** `rsync -a --delete` restored a backup of the same day while the office was down. The agent signed at once, and 18,000 Wh were billed against a limit of 10,000.

**Cause.** The mark that told a copy changed only with each census, so the restore skipped it as unchanged while it deleted newer commitments.

**Fix.** The mark lies among the commitments, and is renamed with each. Its name holds its own identity, which a restored file lacks. See [the entry on limits](../a-controllers-limits.md#the-count-is-computed).

**Cost.** One rename, two calls of `statx` and no sync for each commitment.

**Test.** `TestOnlyAFolderThatLacksNothingIsComplete`.

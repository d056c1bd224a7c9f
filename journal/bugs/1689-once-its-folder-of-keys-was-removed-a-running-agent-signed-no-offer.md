# 1689. Once its folder of keys was removed, a running agent signed no offer

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** Each offer got 500 `internal` until a restart.

**Cause.** The folders of records were made only at the start.

**Fix.** A write makes its folder again. The commitments are then all written anew from memory. See [the entry on limits](../a-controllers-limits.md#the-count-is-computed).

**Cost.** None.

**Test.** `TestAFolderThatIsRemovedUnderTheAgentIsWrittenAgain`.

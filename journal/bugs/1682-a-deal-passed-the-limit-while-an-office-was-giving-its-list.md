# 1682. A deal passed the limit while an office was giving its list

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** A new agent signed past its limit after 5 s in three cases: with 12,000 deals to write down, with a hundred years to list, and with a hung office before a sound one.

**Cause.** A deal waited 5 s for the whole census, and took any delay for an office's silence.

**Fix.** A deal waits for as long as answers come, and 3 s more for each further office. The list counts in memory, and is stored as one file. See [the entry on limits](../a-controllers-limits.md#the-count-is-computed).

**Cost.** While all offices hang, the first deal after a start waits 3 s longer for each office but the first.

**Test.** `TestADealWaitsForAsLongAsAnOfficeAnswers` and `TestAListIsOneFileAndReplacesTheLast`.

# 651. With no node of genesis in reach, `status` did not say `unknown`

**Status: fixed.**

**Found by.** [The check of 06bf5d8](../check-of-06bf5d8.md), in `changing-nodes` at 16 dealers with seed 1799507666. It broke P44, whose rule had taken any failure until [it was restored](../restored-checks.md).

**How it shows.** Only six nodes ran, all of them added after genesis. `sealed status` exited with 1, and said that no node of genesis proves a block. A script that looks for the promised word would have missed it.

**Cause.** Of the three errors for too few answers, this one lacked the words.

**Fix.** It begins as the others do. Its code, its exit status and the rest of its text stay.

**Cost.** None.

**Test.** `TestTheStateIsUnknownWhenNoNodeOfGenesisAnswers` failed without the fix.
The scene has not been played again with the fix.

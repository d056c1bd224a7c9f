# 872. A block that was sealed in a later round taught the waits nothing

**Status: fixed.**

**Found by.** The long form of `TestAFarThirdKeepsItsTurnsBesideLiars`, when [votes began to go to all](../votes-to-all.md). The fault is older, and d4cfc1f8 has it.

**How it showed.** In ordering's simulator at 64 seats, the ledger's work turned twenty times as slow at once. One block was sealed after a second, and then none for 6 s, through 29 rounds.
The p99 of two minutes was 5.9 to 6.1 s, where collected votes gave 4.4 to 4.9 s.

**Cause.** A dealer lengthens its waits by what it took to store the last block, but only if it had checked that block, since liars can delay the manifests of any other.
It looked for that check only in its present round. When work turns slow, the first block is locked in one round and sealed in a later one, so its time was thrown away.
That block also began a new height, and so the count of failed rounds began again.

**Wrong guess.** I suspected the rule for bystanders, which the test was written for. Without that rule, five seeds gave the same figures to the digit.

**Fix.** A dealer remembers the last block that it has checked at a height, whatever the round. The same runs now have a p99 of 1.1 to 1.8 s, and lose 1 to 3 honest turns where they lost 18 to 28.

**What is left.** If no block is sealed at all, the waits still grow only after round f. That is [bug 202](202-limits-that-cometbft-met.md).

**Tests.** `TestABlockThatWasCheckedInAnEarlierRoundShowsHowLongStoringTakes`.

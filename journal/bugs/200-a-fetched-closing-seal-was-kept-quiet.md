# 200. A dealer that fetched a closing block told nobody

**Status: fixed.**

**Found by.** An independent tester, by reading the code.

**How it showed.** The lying proposer of a closing block sent its seal to nobody, and lured one honest dealer into fetching the block by catch-up. That dealer left the epoch. With the liars silent the rest had no quorum, saved nothing and kept their secrets. Among 7 simulated dealers in pools of three, the last left 1.6 to 7.6 s after the first, in six runs.

**Cause.** Only a seal that came through the engine was sent on to all. The others found the block by asking one random dealer a second for its height.

**Fix.** A voting dealer that fetches its epoch's closing block first sends the seal to all. The last dealer then left within 20 ms, in 15 runs.

**Tests.** `TestADealerThatFetchesAClosingBlockTellsTheOthers`.

**Cost.** One more seal from such a dealer to each other, in an epoch.

**Attempts to break it.** With pools of one the attack gained only 0.24 s even before the fix, since that dealer's votes in the next epoch are a hint to all.

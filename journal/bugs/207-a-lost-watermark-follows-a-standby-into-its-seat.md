# 207. A lost watermark follows a standby into its seat, and stops saving beside f silent dealers

**Status: fixed.**

**Found by.** `make storms` at new seeds: 169458000064 and 169458000203, of 236 trials.

**How it showed.** Two of seven dealers were silent, and nothing was saved in ten minutes. A third had no vote, although the trial did not count it as faulty.
Neither story was kept. Each plan failed twice more when it was repeated, and three of those stories were read.

| Plan | The third dealer lost its watermark | It was seated, uncounted | The calm began |
|---|---|---|---|
| 169458000064 | at 142.5 s as a standby, and was down for 12 s | at 154.2 s | at 154.1 s |
| 169458000064 | at 106.5 s as a standby, and was down for 12 s | at 115.7 s | at 116.0 s |
| 169458000203 | at 17.1 s, four epochs earlier, and was cut off until the calm | at 896.4 s | at 1,211.3 s |

**Cause.** A node that has lost its [watermark](../../docs/spec/storage.md#the-watermark) cannot tell what it has signed, in any epoch. So it needs a quorum of other dealers twice: to catch up, and then to decide
[the two blocks for which it abstains](../../docs/spec/ordering.md#a-lost-record). Beside f silent dealers the others are one short. Its shares stay in escrow too, since its late offer needs a block.

The three stories stopped at the first step. In the first failure of 169458000064 the dealer had caught up, and held its columns, with no vote or shares. That is how the second step looks in the test below, but it is an inference.
A fourth dealer was locked out there, which misled: it still voted.

The abstention is by design. What is wrong is the count. The threat model does not count a lost watermark, and promises a vote to every seat that it does not count.
The runbook spoke only of more than 21 such dealers, and not of their sum with those that are down. The storms count the loss only in the committees that the node has or has won at that moment.

**Fix.** A node that is unsure cannot offer, so it is seated as a late winner, and votes with a key from its key file. That file notes the epoch before the first vote. If it has the seat's key and no such note, the node begins its watermark afresh. It then tells its height, counts itself, and votes once it holds its columns.

- **It has not signed in this epoch,** by the note. A key that a reset brought back proves nothing, and is not taken so.
- **Nor in a later one.** As a late winner it would have noted that epoch. As any other it would have erased this key.
- **So its height misleads nobody.** The survey needs a true height only from those who have committed.
- **It serves no revoked grant.** It has no share until a new block holds its late offer.
- **An old key file breaks the first two,** if the data folder is old as well. The threat model already counts a late winner that rolls back its key file, and whatever restores that file can restore the watermark beside it ([bug 97](97-whole-machine-rollback.md)).

A dealer that loses its watermark after its offer still abstains, and the threat model now counts it, as the storms always did.

**Tests.** `TestSavingResumesBesideAWinnerThatLostItsWatermarkAsAStandby`, `TestAWipedLateWinnerIsNotNewlySeatedAgain` and `TestASeatThatNeverVotedEndsTheDoubtButForgetsNoRecord`.
`TestOneMoreDealerEndsTheHaltOfALostWatermark` and `TestConsentEndsTheHaltOfALostWatermark` now take the watermark after the winner has voted, and require the halt.

Before the fix, the whole-node tests gave the same results at 8315baf, so neither escrow nor IBFT brought it. The plan of 169458000203 failed in 2 runs of 5 here and in none of 6 there. Plans do not replay exactly, and those are too few to compare the rates.

**Cost.** A late winner whose key file and data folder are both restored, with no watermark, used to abstain. It can now sign twice, as it always could with the watermark restored too.

**Attempts to break it.** None by another tester.

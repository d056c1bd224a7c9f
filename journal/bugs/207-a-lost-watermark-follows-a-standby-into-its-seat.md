# 207. A lost watermark follows a standby into its seat, and stops saving beside f silent dealers

**Status: open.**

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

**Fix.** None in the code. The runbook now gives the sum. The halt ends when one more dealer returns, or with [the operator's consent](../../docs/runbook.md#lost-signing-record). Two ways are open, and neither was tried.

- Count such a node in every committee until it votes. The storms must then carry that count over, and give consent when a draw seats more than f of them.
- Let a late winner vote at once if its key file shows that it has not voted in this epoch. That needs a new argument for safety, and for catching up, when the key file is old too.

**Tests.** `TestSavingResumesBesideAWinnerThatLostItsWatermarkAsAStandby` is expected to fail, and did so at both steps in 10 runs of 10. The controls are `TestSavingResumesBesideAWinnerThatWasWipedAsAStandby`,
`TestOneMoreDealerEndsTheHaltOfALostWatermark` and `TestConsentEndsTheHaltOfALostWatermark`. `make storms` can still meet the bug.

All four tests give the same results at 8315baf, so neither escrow nor IBFT brought it. The plan of 169458000203 failed in 2 runs of 5 here and in none of 6 there. Plans do not replay exactly, and those are too few to compare the rates.

**Cost.** None.

**Attempts to break it.** There is no fix to break.

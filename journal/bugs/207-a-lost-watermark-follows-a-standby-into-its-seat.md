# 207. A lost watermark follows a standby into its seat, and stops saving beside f silent dealers

**Status: open.**

**Found by.** `make storms` at new seeds: 169458000064 and 169458000203, of 236 trials. After the cure was taken out, 661489000003 showed it again, of 78, and so did 805502000035 and 284850000207, of 416 that could have slow disks. In the last, the loss befell a dealer two epochs earlier.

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

**Fix.** None. One was built, and taken out again because it could fork the order.

A node that is unsure cannot offer, so it is seated as a late winner, and votes with a key from its key file. That file notes the epoch before the first vote. If it had the seat's key and no such note, the node began its watermark afresh, counted itself in its survey, and voted.
That is sound while the key file is current. But a winner that has voted, and is then restored from a backup that leaves out `key.mark`, starts from the very bytes of one that has never voted. Only other dealers can tell the two apart, and beside f silent ones no honest witness need be in reach, as in [bug 97](97-whole-machine-rollback.md).
So one must choose between a halt in the first case and a second signature in the other. The halt ends when any one dealer returns. The fork is for good.

Three more designs were considered later, on paper, and each meets the same two cases.

- **Have the others say what it has signed.** The 2f in reach may be f liars and f honest dealers that never saw its vote.
- **Let a late winner vote only once a block has its offer,** so that the ledger shows that it has not voted. Beside f silent dealers that block needs its vote, so every late winner would then halt saving.
- **Date the loss, and vote in epochs that began later.** Safety would then rest on the node's clock, which a restored machine can bring back from the past.

A dealer that loses its watermark after its offer abstains too, and the threat model counts it, as the storms always did.

**Tests.** `TestSavingResumesBesideAWinnerThatLostItsWatermarkAsAStandby` is expected to fail. Any cure must also pass `TestAWinnerRestoredWithoutItsWatermarkHelpsNoLiarToFork`.
`TestOneMoreDealerEndsTheHaltOfALostWatermark` and `TestConsentEndsTheHaltOfALostWatermark` show the two ways out, for a winner that has voted.

The whole-node tests gave the same results at 8315baf, so neither escrow nor IBFT brought it. The plan of 169458000203 failed in 2 runs of 5 here and in none of 6 there. Plans do not replay exactly, and those are too few to compare the rates.

**The same halt after a wipe.** An independent tester, a model, showed it on real processes of e4252846 for a dealer that loses only its data folder while f others are down. Its watermark has a copy of the signing record, but with the folder's copy gone it abstains for two blocks, which need its vote. `TestSavingResumesBesideADeadDealerAndAWipedOne` is expected to fail.

[A patch](../prototypes/trust-the-watermarks-record.patch) resumes from the watermark when the folder has no record at all. That test then passes, and so does the one against the fork. It is not on main, because it too trades a halt for a possible fork: a dealer whose key folder is restored from a backup, beside a new and empty disk, starts from the same bytes. Today that dealer abstains. With the patch it could sign twice. The threat model counts it as faulty, and the runbook forbids the backup, but it is the likeliest way to rebuild a lost machine. The patch has not been attacked, and it fails `TestALostCopyMeansAbstainingUntilTheOperatorConsents` and `TestALossIsRememberedThoughOnlyTheMirrorWasWrittenAgain`, which pin the present rule.

A third cure trusted only the original file, and was forked before it landed. [The halt is the choice](../a-dealer-that-returns.md) after either loss.

**Attempts to break it.** An independent tester attacked the cure, as it stood at 8f563d99.

- **A backup without the watermark forked the order,** in 3 runs of 3, beside one liar of four. A receipt's block was replaced. Without the cure the winner abstains, and the true blocks stand. The threat model counted that winner as faulty, and the runbook forbids the backup. But it names `key.mark` as the file that must not go back, so a careful operator would remove just that one.
- **A second use of one reset would do the same,** by reading: its key is among the file's own, so the cure took it for proof although a reset knows of no vote.
- **The rest held,** by reading. The note is synced before the first vote, and 8315baf writes it too. No power loss, decayed file, old data folder or step of the runbook reaches the fork while the key file is current.

# 97. A dealer whose whole machine is rolled back counts among the 21

**Status: a limit.**

**Found by.** It is what remains of bugs 6 and 7, which an independent review of ordering and the check of the promises showed at 1724c7b. The threat model already counted such a dealer as faulty.

**How it showed.** It is what remains of [bug 6](06-old-folder-signs-twice.md) and [bug 7](07-old-folder-serves-revoked-grant.md). A snapshot of the machine, or of a volume that holds both, takes the watermark back with the data folder. The dealer may then sign twice at a height that is still undecided for it, or serve a grant whose revocation it had seen if it hears only from dealers that lack it. A founder that loses both during the founding, and keeps its founding key, is in the same state.

**Cause.** Every byte that the dealer holds is as it was when the snapshot was taken.

**Fix.** None is possible on the machine. A dealer that was switched off at the snapshot must vote and serve when it returns, or no blackout could end. One that was rolled back starts from the same bytes. Other dealers can tell it apart only if an honest one saw what it signed and is in reach, and 21 liars can arrange that none is. It would take a counter that cannot be rolled back, in hardware or at another party, before every signature.

No protocol among the dealers does better. Split the other 63 into A, B and C, of 21 each.

1. In one run the dealer is off from the snapshot on, and C is down. When the dealer returns, it must seal a block with A and B, or 21 dead dealers would stop the ledger.
2. In another, B is cut off while the dealer seals a block with A and C, as it must for the same reason. Then it is rolled back, C is cut off, and A behaves as in the first run.

The dealer and B see the same in both, so in the second it signs another block at that height. If the first block was a revocation, it serves the grant too. This covers a counter that is kept at the other dealers: it can be written to only 42 of them and read from only 42, and A is all that those share.
A need not lie, if its machines were rolled back too. So the argument holds for any 22 that lie or are rolled back, and fewer fork nothing today.

Where honest dealers are in reach, the dealer does catch up before it votes or answers ([bug 8](08-answers-while-behind.md)). A snapshot from before its last rekey also locks it out, which raises the alarm. An operator can keep the key's folder on a volume that has no snapshots.

**Tests.** Both are expected to fail. `TestADealerWhoseWholeMachineIsRolledBackSignsNothingTwice` prints `signed two proposals` unless the dealer misses its turn, and `TestADealerWhoseWholeMachineIsRolledBackServesNoRevokedGrant` prints `serves the grant again`. Their controls roll back only the data folder: `TestADealerOnACopyFromTheSameHeightSignsNothingTwice` and `TestADealerOnAnOldFolderServesNoRevokedGrant`.

**Cost.** None.

**Attempts to break it.** An independent review checked the argument, which holds, and saw both tests fail with their symptoms. A later review looked for a way round it, found none, and wrote out the two runs. Nothing was built.

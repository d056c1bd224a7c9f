# 153. A cut that moves between two groups stops saving for up to two minutes

**Status: fixed.**

**Found by.** An independent tester of the core, on real processes at 9bdd797.

**Cure.** [Escrow](../escrow.md) replaced the refresh. One group's return takes nothing from the other. `TestSavingResumesWhenACutMovesToAndFro` passes with its limit of 10 s. The rest of this file tells how things stood before.

**How it showed.** Two groups of f dealers were cut off in turns, starting during a handover. A quorum was connected throughout, and nobody lied. At 4 dealers saving resumed 7, 7, 21, 27, 39 and 117 s after each move, and at 7 dealers the fifth and sixth moves took 20 and 27 s. With no handover at the start, none took over 1.1 s. P18 allows 10 s. Nothing is lost.

**Cause.** The group that missed the handover has no keys, and asks for a refresh. That leaves the other group with none, so each move needs a refresh. A seat's second request in a round rests for 30 s, and in small committees or long rounds later ones are rationed. It is the mechanism of [bug 51](51-a-third-loss-of-keys.md), with no liar.

**Fix.** Taking away the rests and the ration cured it in 5 runs of 5. But liars then got 240 refreshes in a round, where [LiarsCannotKeepTheLedgerRefreshing](../escrow-tests.md) allows 17, and kept the ledger busy with them for three minutes. So that was not kept. Two groups of liars can play this very scene, and bug 51's file lists the other rules that were rejected for that reason. A cure would have to give keys to a dealer that is away.

**Tests.** `TestSavingResumesWhenACutMovesToAndFro` is expected to fail, and printed "nothing is saved after move 3 of the cut" in 30 runs of 30. `TestSavingResumesWhenACutMovesOnce` is its control.

**Cost.** None.

**Attempts to break it.** There is no fix to break. An independent tester ran both tests 100 times on a busy machine, and each ended as expected every time.

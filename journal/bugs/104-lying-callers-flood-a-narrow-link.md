# 104. Lying callers can flood the narrow link of a node with a stale tip

**Status: fixed.**

**Found by.** An independent review of the fix of [bug 4](04-forsaken-winner.md).

**Third fix.** A prover now sends its committee in pieces that each prove themselves, three in a step, and a false one ends its turn. Liars can then add 55 KB/s while blocks come in and 90 KB/s otherwise, whatever the nodes' names.
`TestLyingCallersAddLittleToTheWindow` passes with its limit unchanged, and `TestALargeCommitteeIsGatheredFromLiarsPieces` has long names. [The journal](../pieces-of-a-flat-digest.md) has the design. The rest of this page is from before that.

**Second fix.** While blocks come in, a node takes 28 KiB more than the size of its own committee for a proof, and the full size once in 16 questions. Liars can then add 57 KB/s with names of ordinary length. While no blocks come in it is still 170 KB/s. `TestLyingCallersAddLittleToTheWindow` passes with ordinary names, and is still expected to fail with the longest. That case needs a committee in pieces, which was not built. [The journal](../streams-in-parts.md) has the figures, and the rest of this page is from before that.

**How it showed.** A review of the fix for bug 4 found it by reading, and counted the questions in a model. While its tip is stale and no block comes in, a node asks up to eight callers a second. A lying node could answer with 64 KiB of status and 120 KiB of false proof, which is 1.5 MB/s in all, or 190 KB/s while blocks come in. That is a quarter of the 45 Mbit/s that a node needs at the peak, and six times a link of 250 KB/s. No trade is at risk.

**Cause.** These questions do not go through the fetcher, so its window does not bound them, against F1.

**Fix.** A node still asks as many callers for their status, but takes at most 5 KiB from each, which holds an honest one, but for the case at the end. Of those that claim a later epoch it asks one a second for the proof. It draws that one among the newest claims, so liars gain nothing by answering first or by claiming beforehand. They can now answer with 170 KB/s at most, or 130 KB/s while blocks come in.

That is still beside the window, and is half of a link of 250 KB/s, so this part is open. An honest proof can take 71 KB, and junk is known only once it has come, so fewer bytes mean fewer proofs. Asking for a proof only every other second while blocks come in was tried, and made `TestLyingCallersAddLittleToTheWindow` pass. But liars who hand out old blocks then kept a winner from an honest proof for 28 s on average and 121 s at worst, so `TestALookoutGetsAnHonestProofAmongFalseClaims` failed. Saving can wait for that winner, so the change was not kept. What is left to try is a proof that comes in small steps, each checked before the next, which changes the protocol. The fix for bug 4 stays, because that bug stopped the ledger.

**Tests.** `TestLyingCallersCannotFillANarrowLinkWithJunk` runs whole nodes in simulated time. Without the fix it printed `liars sent 458877 bytes in one second to a node whose link carries 250000` for padded statuses, and 861160 for false proofs. `TestLyingCallersCannotFloodANarrowLink` multiplies the questions among 600 nodes by the largest replies that a node takes, and now passes with its limit unchanged. `TestLyingCallersAddLittleToTheWindow` is expected to fail, with `liars may send`. Nothing was run on a real link.

**Cost.** A winner that missed its handover is slower to get an honest proof (`TestALookoutGetsAnHonestProofAmongFalseClaims`, 100 seeds). If only honest dealers call it, that takes 2 s, where it took 1 s. If all 557 liars call too and claim a later epoch, it takes 18 s on average and 77 s at worst. Before, they could make that 6 s and 36 s. In eight runs of `TestAWinnerThatMissedItsHandoverFindsOutThatItSits` the winner still had its epoch within 1.2 s.

**Attempts to break it.** Its author tried liars that pile up claims beforehand, and that hand out old blocks. An independent review read the fix and ran the tests of junk and of false claims, which passed. By reading, `TestLyingCallersCannotFloodANarrowLink` is as strict as before: it has the same limit, seed, callers and 60 s, and still charges each question the largest reply that a node takes. `TestLyingCallersCannotFillANarrowLinkWithJunk` shows that whole nodes keep to those sizes.

The review found that an honest status can exceed 5 KiB, because `TestTheLargestHonestStatusReachesALookout` leaves out the stuck batches that a status names. Encoded with the most, 32, it took 2,249 bytes if each has one span of positions, 4,809 with six, and 5,321 with seven. A batch has a span for each listing that counts more of its trades. By reading, a node with a stale tip would not hear a dealer in that state, and would depend on the other nodes and its seeds. No cluster was brought to that state. The answer now leaves the stuck batches out, which changes the request's format. Without that, `TestABriefStatusFitsALookoutHoweverManyBatchesAreStuck` printed `a brief status takes 6781 bytes`.

Another review ran that test and `TestTheLargestHonestStatusReachesALookout`, which passed, and otherwise only read this mend. It found no hole. A brief status has no field of varying size but the text of the handover, whose 4 KiB fit. The list is dropped from a copy, so other callers still get it. The lookout uses only the ledger, height and epoch. The request grew by a byte and kept its version, so builds from before and after the mend cannot ask each other for a status. The new test calls the handler itself, so it would not notice a lookout that stopped asking for a brief status.

# 111. Saving resumes late after a partition that kept a winner from its handover

**Status: fixed.**

**Found by.** The check of the promises on real processes, in its scene `winner-cut-off`.

**Cure.** [Escrow](../escrow.md) replaced the refresh. A release waits for no absent dealer, so the note `unreachable` and its probes are gone. `TestSavingResumesWithinTenSecondsBesideADealerThatOnlyAnswersPings` passes unchanged. The rest of this file tells how things stood before.

**How it showed.** The promise check's scene `winner-cut-off` showed it on real processes, at 16 dealers. Three standbys won seats while they were cut off, and five other dealers were then killed. The cut healed, which left a connected quorum of honest dealers. The first receipt came after 14.1 s, where P18 promises 10 s. At 7 dealers it took 9.9 s, and 14.4 s on 1724c7b, so the bug is older than the latest fixes. Nothing is lost, and saving resumes by itself.

**Cause.** A winner that missed its handover votes at once, but has no delivery key, so it can acknowledge no share until a refresh. Beside f dead dealers every acknowledgement is needed. In that run the winners voted within a second or so, and the refresh opened 4.5 s later, while they were fetching their columns: a dealer asks for one only when it has them. The refresh then took 8.4 s, because it waits 7 s for the offers of the dead. It also opens no sooner than 3 s after a closing.

**Fix.** Two waits served no purpose.

The winner fetched its columns as if nothing waited for them: it gave late deliveries 2 s, and asked its pool mates first. A keyless dealer now hurries, as a dealer does whose vote waits.

The refresh gave 7 s to dealers that had been silent for longer than that already. While a seat is keyless, each dealer now probes its links to the others. Once a quorum has offered, it says "unreachable" in a new note if none of the missing has answered it for 7 s, and a quorum of those notes ends the wait. A returning winner has only begun to call, so it says so after 2 s. Liars gain nothing: of that quorum 22 are honest, and one of those has waited for the whole 7 s. The older wait stays for every other case, draws among them.

**Failed attempts.** Two earlier changes left the 7 s where they were, and neither was kept. Each row is seven runs of four whole nodes in simulated time, with the cut healed 0 to 20 s after the draw.

| Change | The refresh opened after | Saving resumed after |
|---|---|---|
| None | 0.9 to 3.0 s | 10.4 to 12.4 s |
| A late winner's request need not wait for 3 s after the closing | 0.8 to 1.5 s | 10.3 to 10.8 s |
| That, and a dealer asks before it has its columns | 0.6 to 1.5 s | 10.04 to 10.9 s |

No run met the promise, and from the quorum's last offer to the receipt each took about 9 s. Beside f dead dealers the returning winner makes that offer, and it must have its columns first ([bug 5](05-refreshes-lose-a-trade.md)), so an earlier request cannot hide a slow fetch. Both changes also carry a risk, by reasoning. The first lets a lying late winner start a refresh while honest winners are still taking their seats. With the second, a refresh can close without the dealer that asked, whose next request then rests for 30 s.

**Tests.** Without the new note, `TestSavingResumesWithinTenSecondsOfAPartitionThatHidADraw` printed `saving resumed only 12.28s after the partition`, and `TestSavingResumesWithinTenSecondsBesideADealerThatFellSilent` printed 11.91 s. In both the dealer dies at the moment of the healing, which is the worst case. With the fix, 20 runs of the first took 7.3 to 8.4 s, and 12 of the second took 8.2 to 8.8 s. [ARefreshDoesNotWaitForDealersThatAQuorumHasLongNotReached](../escrow-tests.md), [ADealerWhoseRekeyIsHeardIsNotUnreachable](../escrow-tests.md) and [NoDrawIsShortenedByUnreachableDealers](../escrow-tests.md) pin the rule, and [AKeylessDealerWaitsForNoPoolMate](../escrow-tests.md) the fetching. Liars in `make search` post the new note falsely.

The scene `winner-cut-off` was run four times on real processes, on a busy machine, and P18 held in each. At 7 dealers saving resumed after 4.5 and 4.4 s (seeds 1 and 2). At 16 it took 6.6 s with one late winner (seed 1), and 4.5 s with three (seed 2). It was not run at 64.

**A second cause, and its fix.** An independent tester, on real processes, found that saving took 10.0 to 13.3 s if the winner had fetched blocks before the cut. A handover writes an introduction to every link, so the winner's idle links were in TCP's backoff when the cut healed. Nothing probes an idle link, so each first pull hung for 4 s. The simulator has no backoff. The hung pulls then shrank the fetcher's shares. A range that found them full ended without asking, which the node took to mean that its goal was false, and it waited for the next audit.

A peer that is given up in the lane of votes now loses its idle links in the other lanes. A link with an open call or a queued message is left alone. A range now waits for a dealer whose share is full, but not for one with a late request, so a liar that stalls holds it only until its requests are late. The cost is a handshake for each such link after a partition. Without these changes `TestAnIdleLinkDoesNotOutliveAPartition` printed `never came true: the idle link is closed`, and `TestAGoalOutlastsTheFullShareOfItsOnlySource` printed `2 of 4 ranges were fetched`. `TestALinkInUseOutlivesTheSilenceOfAnotherLane` pins the limits.

The tester's script repeats the scene on one cluster. These are the seconds until saving resumed in each cycle, on a busy machine.

| Dealers, and how f of them fail | Before | After |
|---|---|---|
| 4, killed | 7.6, 10.9, 11.5 | 2.6, 1.4, 3.9, 1.5 |
| 7, killed | not rerun | 2.5, 2.0, 2.1, 2.2 |
| 4, with a hung disk | not rerun | 11.8, 9.6, 9.4 |

**What is open.** A dealer whose disk hangs, or a liar, answers pings and neither acknowledges nor offers. Nobody can then say "unreachable", and the refresh waits its 7 s after the quorum's last offer. `TestSavingResumesWithinTenSecondsBesideADealerThatOnlyAnswersPings` is expected to fail, and took 12.2 to 12.7 s in 20 runs. Nothing is lost.

No fix was built, for these reasons. To the others such a dealer looks like an honest one whose disk is slow, or which is fetching its columns, and the 7 s are what lets that one keep its keys. Counting its missing votes or acknowledgements as silence would therefore take keys from honest dealers. A dealer could stop answering pings when its own disk hangs, but that would also cut it off from reads that it can still serve, and no liar would do it. What remains is a way to give one winner a key without a refresh, which is a new protocol and a greater risk than this delay.

**Cost.** There is a ninth kind of note, of which a refresh can order 43, and the handover's state is format 3. While a seat is keyless, each dealer pings every quiet dealer about once a second. A dealer that has been out of reach for 7 s and returns during a refresh can now miss it, and then asks for another. A liar that answers pings and does not offer still gets the whole wait, and a winner with many columns to fetch takes as long as its link needs.

**Attempts to break it.** An independent tester of a41527e found no way to misuse the new note, but broke P18 in two other ways, on real processes and with no liar. The machine was busy. At 4 and 7 dealers, f were cut off for about 18 s through a draw, and f others failed.

- With those others killed, saving resumed after 2.5 to 6.5 s on a fresh cluster, but after 9.7 to 13.3 s in nine later cycles. The handover sends an introduction on each idle link to the winner, where it waits in TCP's backoff. Those links outlive the cut, and the winner's first pull on each hangs for 4 s. Pulls of ranges then found no room in the shrunken window, which ended the chase until the next audit. With the stuck connections reset at the healing, three cycles took 1.2 to 1.4 s. The delay shows on 35c09f2 too.
- A dealer whose disk hangs answers pings and cannot offer, so the refresh waits for the whole 7 s. Saving resumed after 10.1 and 10.4 s, and after 17.9 and 19.2 s together with the first delay.

The rule itself held. At 7 dealers, one that four others could not reach got the whole wait, and one that five or six could not reach did not. Up to six nodes were killed during four such refreshes, and all had the same order afterwards, which passed the audit. No trade was lost in any run, and 61 storms on new seeds broke no promise. By reading, the note is bound to its attempt, counts once for a seat, and leaves the first quorum of offers as it was, on which [bug 5](05-refreshes-lose-a-trade.md) rests. Also by reading, an outage of about 5 s can count as 7 s of silence, since the count begins before the ping and runs until the next dial. No liar was written for the new rule, and nothing was run above 7 dealers.

An independent tester of 8ae5686 tried the fix of the second cause on real processes, on a busy machine, and broke no promise. In every cluster all nodes had one order afterwards, which passed the audit, and no trade was lost.

- The scene ran 40 times with standbys, at 4 to 16 dealers, with cuts of 19 to about 40 s and f pools killed. Saving resumed after 1.1 to 6.9 s, and after 5.1 to 6.9 s at 16 dealers.
- Some idle links still outlive a cut. A node probes only the peers that it wants, so it keeps its links to a former dealer, which may have a seat again when the cut heals. At 16 dealers a returning winner mostly gave up several links about 4 s after the healing. No run was seen to pay that wait twice in a row, which could miss P18. A control that was to reset those connections left them hanging, so this cause rests on the logs and on reading.
- Through 65 cuts and pauses of 3.5 to 9 s, amid 41 handovers, saving resumed within 2.6 s, and no process was seen with over 111 files open. In 28 episodes of mixed faults it resumed within 1.1 s.
- Beside two of seven dealers that boasted, dripped or forged blocks, a dealer that had been away for 9 s had them within 1.5 s in each of 12 returns.

In simulation, about 200,000 waiting searches each ended exactly once, with the scheduler stepped only when its driver would step it. Twelve kinds of slow or boasting liar, in 21 of 64 seats and on 24 seeds each, delayed a dealer's return no more than before the change. Liars that answer after 500 ms and claim one more block kept it behind for 11.4 s at worst, both before and after, which is like [bug 71](71-lying-standbys-hints.md). Narrow links were not tried, and no real cluster had over 16 dealers.

The promise check at 356b2db, with seed 270131, took 11.6 s in this scene with 64 dealers on 21 busy cores, although the 21 were dead and answered no ping. The winners voted within 3 s, and the refresh ran from 6 to 9 s.

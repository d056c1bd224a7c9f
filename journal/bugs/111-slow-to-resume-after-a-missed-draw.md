# 111. Saving resumes late after a partition that kept a winner from its handover

**Status: open.**

**Found by.** The check of the promises on real processes, in its scene `winner-cut-off`.

**How it showed.** The promise check's scene `winner-cut-off` showed it on real processes, at 16 dealers. Three standbys won seats while they were cut off, and five other dealers were then killed. The cut healed, which left a connected quorum of honest dealers. The first receipt came after 14.1 s, where P18 promises 10 s. At 7 dealers it took 9.9 s, and 14.4 s on 1724c7b, so the bug is older than the latest fixes. Nothing is lost, and saving resumes by itself.

**Cause.** A winner that missed its handover votes at once, but has no delivery key, so it can acknowledge no share until a refresh. Beside f dead dealers every acknowledgement is needed. In that run the winners voted within a second or so, and the refresh opened 4.5 s later, while they were fetching their columns: a dealer asks for one only when it has them. The refresh then took 8.4 s, because it waits 7 s for the offers of the dead. It also opens no sooner than 3 s after a closing.

**Fix.** Two changes were built and measured, and neither was kept. Both leave the wait of 7 s as it is, since that keeps liars from shutting honest dealers out of a refresh ([bug 23](23-liars-in-a-row-take-keys.md)). Each row is seven runs of four whole nodes in simulated time, with the cut healed 0 to 20 s after the draw.

| Change | The refresh opened after | Saving resumed after |
|---|---|---|
| None | 0.9 to 3.0 s | 10.4 to 12.4 s |
| A late winner's request need not wait for 3 s after the closing | 0.8 to 1.5 s | 10.3 to 10.8 s |
| That, and a dealer asks before it has its columns | 0.6 to 1.5 s | 10.04 to 10.9 s |

No run met the promise, and from the quorum's last offer to the receipt each took about 9 s. Beside f dead dealers the returning winner makes that offer, and it must have its columns first ([bug 5](05-refreshes-lose-a-trade.md)), so an earlier request cannot hide a slow fetch. Both changes also carry a risk, by reasoning. The first lets a lying late winner start a refresh while honest winners are still taking their seats. With the second, a refresh can close without the dealer that asked, whose next request then rests for 30 s.

What is left to try changes the wait itself: to count it from the refresh's opening, so that it runs while the columns are fetched, or to shorten it for seats that were silent in the last handover too. Neither has been built.

**Tests.** `TestSavingResumesWithinTenSecondsOfAPartitionThatHidADraw` is expected to fail, with `saving resumed only 12.44s after the partition`. In 25 runs it took 12.1 to 12.6 s. Its control, `TestSavingResumesWithinTenSecondsOfAPartitionBesideADeadDealer`, has no draw and took under a second. `make promise-check ARGS='-scenes winner'` plays the case on real processes.

**Cost.** None so far.

**Attempts to break it.** There is no fix to break.

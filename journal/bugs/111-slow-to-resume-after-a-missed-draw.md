# 111. Saving resumes late after a partition that kept a winner from its handover

**Status: open.**

**How it showed.** The promise check's scene `winner-cut-off` showed it on real processes, at 16 dealers. Three standbys won seats while they were cut off, and five other dealers were then killed. The cut healed, which left a connected quorum of honest dealers. The first receipt came after 14.1 s, where P18 promises 10 s. At 7 dealers it took 9.9 s, and 14.4 s on 1724c7b, so the bug is older than the latest fixes. Nothing is lost, and saving resumes by itself.

**Cause.** A winner that missed its handover votes at once, but has no delivery key, so it can acknowledge no share until a refresh. Beside f dead dealers every acknowledgement is needed. In that run the winners voted within a second or so, and the refresh opened 4.5 s later, while they were fetching their columns: a dealer asks for one only when it has them. The refresh then took 8.4 s, because it waits 7 s for the offers of the dead. It also opens no sooner than 3 s after a closing.

**Fix.** Not yet attempted. The wait of 7 s is what keeps liars from shutting honest dealers out of a refresh ([bug 23](23-liars-in-a-row-take-keys.md)), so it cannot simply be cut.

**Tests.** `TestSavingResumesWithinTenSecondsOfAPartitionThatHidADraw` is expected to fail, with `saving resumed only 12.44s after the partition`. In 25 runs it took 12.1 to 12.6 s. Its control, `TestSavingResumesWithinTenSecondsOfAPartitionBesideADeadDealer`, has no draw and took under a second. `make promise-check ARGS='-scenes winner'` plays the case on real processes.

**Cost.** None so far.

**Attempts to break it.** There is no fix to break.

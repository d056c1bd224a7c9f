# 115. A node with a long round trip catches up far more slowly than its link allows

**Status: fixed in part.**

**Found by.** An independent review of the fixes of bugs 71 and 72, in the simulator of catch-up. It rejected two quick fixes, of which no record was kept.

**How it showed.** A standby misses 20 s of a growing ledger and returns over a link with a round trip of 600 ms. Nobody lies. It counts as level within 5 s of the tip, as on the simulator's busy machine, and has no more time than F3 allows. The table gives the runs of 8 that missed that time, and the median time as a part of it. The fix of bug 72 made it worse than the scheduler of commit 1724c7b was.

| Trades a second | Link, in times the growth | The scheduler of 1724c7b | After the fix of bug 72 | After this fix, of 6 runs |
|---|---|---|---|---|
| 500 | 1.25 | 8, over 1.2 | 8, over 1.2 | 0, 0.44 |
| 500 | 2 | 8, over 1.8 | 8, over 1.8 | 0, 0.40 |
| 500 | 5 | 6, 1.20 | 7, 1.50 | 0, 0.45 |
| 500 | 20 | 0, 0.85 | 6, 1.02 | 0, 0.61 |
| 20,000 | 1.25 | 8, over 1.2 | 8, over 1.2 | 0, 0.76 |
| 20,000 | 2 | 0, 0.80 | 5, 1.18 | 0, 0.51 |
| 20,000 | 5 | 0, 0.56 | 2, 0.80 | 0, 0.48 |
| 20,000 | 20 | 0, 0.90 | 7, 1.02 | 0, 0.85 |

The first row also failed with a round trip of 300 ms. No trade is at risk, but a dealer that is behind counts among the faulty.

**Cause.** The fetcher's limits took no account of the round trip.

- Beside small manifests a range holds one block, and four ranges were asked for at once. That is 6.5 blocks a second, whatever the link carries.
- The window aimed at answers of 900 ms, but each answer over 750 ms shrank it, and each over 1 s was asked for again. So it swung, and now and then fell to its floor.
- The first answers are late, because the patience starts at 250 ms. Since the fix of bug 72 that was taken for a dropped packet, and halved the window before it had opened.

**Fix.** The fetcher keeps the time of the quickest answer of any dealer as the link's round trip.

- A node asks for as many ranges at once as the link has bytes in transit, from 4 to 32.
- If the round trip is between 250 ms and 1 s, it is added to the limits of 750 ms and 1 s, and an answer that is late by that time alone does not cut the window. Once the queue has reached its target, the window moves in quarter steps, because it sees their effect so late.
- A trial of rebuilding must beat copying by a third. On a full link the trials are noisy, and those won by chance wasted much of the spare rate.
- Slow liars could now pass for a long link, so a search for blocks looks beyond a very slow source at more rates. That also ends a part of [bug 71](71-lying-standbys-hints.md).

**What is left.** Beside liars, some runs still miss. At the peak on a link of 1.25 times the growth, beside liars that send false pieces, 7 seeds of 8 did. That link is full, and about a tenth of its bytes are wasted, over half of them on trials of rebuilding. Over the other seven rows, with eight kinds of liar or none and two seeds (`-link-seeds 2`), 6 runs of 126 missed, all at 500 trades a second. With a round trip of 800 ms and nearly the final rules, 5 of 12 runs at the peak missed without liars. A round trip of 1 s or more is not allowed for at all. The simulator has no handshakes, and real nodes miss with no liars (see below).

These attempts failed.

| The change | Why it was not kept |
|---|---|
| Keep the ceiling of 1 s, and aim at a shorter queue | The link was left idle or the window still swung. At the peak and 1.25 times the growth, the best form missed on 3 seeds of 6 without liars |
| Larger ranges in place of more | Every run at 500 trades a second and up to twice the growth still missed |
| Measure each peer's delay against the round trip, not its own quickest answer | Near liars kept a far node behind on 71 seeds of 200 |
| Trials of rebuilding a third as often, or none that the window could not win | 5 seeds of 8 still missed beside the liars above |

**Tests.** The simulator's link now has a round trip. `TestCatchingUpOverALongLink` failed without the fix, and `TestCatchingUpOverALongAndFullLinkBesideLiars` is expected to fail. That is the one case of the first that did not come to pass, with its seed and limit. `TestEarlyRepliesAreBoundedInNumberAndInBytes` checks the memory that the further ranges may take.

No limit of another test changed. These are the runs that failed, before and after.

| Case | Before | After |
|---|---|---|
| `TestCatchingUpOverAnyLink`, 8 seeds | 0 of 1,152; the slowest took 81% of its time | 0; 71% |
| `TestStorms`, 2,000 seeds | 0 | 0 |
| 250 KB/s, small batches, a queue that drops nothing and one that drops | 0 and 10 of 96 | 0 and 11 |
| The same with large batches | 58 and 20 of 96 | 32 and 19 |
| A rebuild on a slow link | 9 of 32 | 7 |
| Liars that answer after 0.9 s | 6 of 384 | 0 |
| Liars with short replies | 4 of 64 | 4 |
| Near liars and a far node, and the same after a slow spell | 0 and 1 of 600 | 0 and 0 of 400 |

**Cost.** On a long link a source that stalls costs a wait of 1 s and the round trip, where it cost 1 s. Liars can bring that about on any link until a prompt dealer is timed. A vote's wait is unchanged. A lying pool mate is kept while it gives three quarters of what a rebuild would. A far node beside near liars takes about a tenth longer after a slow spell. With nearly the final rules it missed there on 3 seeds of 1,600, against 1. Each range that comes early is encoded once more, to learn its size.

**Attempts to break it.** An independent tester found that **real nodes still miss F3's time at 600 ms, with no liars**. Killed nodes returned over a link of 2 MB/s that delayed every packet, handshakes included. They ran 7f986f4, with and without this fix, side by side on shared cores. The times are those until a node had its blocks and columns.

| Seats | Backlog | Allowed | Without the fix | With it | With it and no delay |
|---|---|---|---|---|---|
| 31, two runs | 3.8 and 4.4 MB | 16 and 17 s | 34 to 38 s, 6 nodes | 28 to 43 s, 6 nodes | 4 s |
| 64, larger batches | 3.9 MB | 16 s | over 70 s, 3 nodes | 49 to 54 s, 3 nodes | 7 and 9 s |

In a further run of 31 seats the ledger kept growing. The backlog's blocks alone then took 22 to 38 s with the fix and 28 to 34 s without, where 14 s were allowed. At 300 ms they took 24 and 23 s.

The window falls to its floor within seconds, and stays near it for about 10 s. By reading, the cause is what the simulator lacks. A peer's first answer takes at least three round trips, so it gives no measure of the link and shrinks the window, and the late request goes to another peer with no connection. Also, 2 of the 7 far standbys with the fix at 31 seats rebuilt 79 and 113 columns beside an honest pool mate, while none of 7 without it rebuilt over 17. That was not explained.

Liars did not slow a near node more than before, in the simulator. With 11 patterns of delay from 0.2 to 1.9 s, some of them varying or ending in a stall, 4 runs of 1,100 took over 10 s, where 9 had. On 500 more seeds each, liars that answer once in 0.2 or 0.7 s and then in 0.98 s made 3 runs miss, where 34 had. The worst took 21 s, so [bug 71](71-lying-standbys-hints.md) does not need short replies. By reading, early replies take at most four replies or 8 MiB as encoded. No liar was run on real processes.

The tester also checked the changed tests. No limit changed, and the tests of long links, slow rebuilds, short replies and large batches printed the same in three runs, so they do not flip by luck. But the split of `TestCatchingUpOverALongLink` changed three cases at the peak, because a case's liar follows from its place in the list. They had laggards, drippers and withholders, and now have turncoats, no liars and stallers. The old three still passed, and the test now runs them again. The two cases at the peak and 1.25 times the growth do not check how many bytes were new.

P34 is worded as before, but F2, on which it rests, is weaker: a liar may now cost just under 2 s in place of 1 s, and on any link. No test bounds that, since the liars of `TestLiarsCannotRaiseThePatienceFarOrForLong` answer too late to make a link seem long.

An independent tester ran the restored test at b7d2950. Its three cases at the peak again have laggards, drippers and withholders, no limit changed, and it passed.

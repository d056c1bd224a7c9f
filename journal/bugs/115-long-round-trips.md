# 115. A node with a long round trip catches up far more slowly than its link allows

**Status: fixed in part.**

**Found by.** An independent review of the fixes of bugs 71 and 72, in the simulator of catch-up. It rejected two quick fixes, of which no record was kept.

**The last expected failure** takes 19.2 s where 13.2 are allowed, and 14.2 s with no window at all: [the attempt](../committees-on-one-scheduler.md#a-long-and-fast-link).

**Fourth fix.** A node whose round trip was 1 s or more never caught up, and after a restart it never voted again. It now does, up to 1.5 s at least: [the causes and figures](../round-trips-over-a-second.md). `TestADealerWhoseSendsTakeASecondCatchesUp` and `TestANodeKeepsUpOnceItsLinkHasBecomeVeryLong` failed before.

**Third fix.** `TestCatchingUpOverALongAndFullLinkBesideLiars` and `TestAFarNodeRebuildsBesideASlowMate` now pass with their limits and seeds unchanged. `TestANodeWithNoConnectionsFillsALongAndFastLink` is still expected to fail, and no real process was run over a long link. [The journal](../fetcher-traces.md) has the figures. The rest of this page is from before that.

It was fixed twice. The first fix worked only in the simulator and weakened F2. [The second](#the-second-fix) says where things stand. It stopped a far node's blocks beside a slow pool mate, which [has been repaired](#the-head-start-keeps-within-its-quarter).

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

## The second fix

**Cause.** A log of each request on real nodes showed three things that the simulator lacked.

- A first answer takes four round trips: TCP, TLS, the introductions and the request. Each lane to each peer pays that, and each such answer shrank the window and counted against its peer.
- A new connection sends 14 KiB in its first round trip, and at best twice as much in each next. A range of 32 KB therefore looked like a full link.
- All copies of columns come over one connection, and the mate's share grew with the number of its answers, not with what TCP could carry. So hundreds of requests queued at the mate and were all late. After a second with no timely answer the mate was passed over, and every waiting column was rebuilt, over new connections. **That is why far standbys rebuilt beside an honest mate.** A pause of one round trip did the same, and one came about 10 s into each connection, as BBR's probe of the round trip would. The first fix probably made this likelier by opening the window. [Bug 145](145-a-winner-forgets-its-dealer.md) is another cause, which needs a handover.

**Fix.** It is rule 9 of the [specification](../../internal/net/fetch/doc.go). A link counts as long only once f + 1 dealers have been timed, apart from their handshakes, and none was quick. Only then does any wait exceed 1 s, which restores F2 on short links. On such a link a node connects to its sources ahead of need, excuses handshakes and slow start, keeps within what each connection can carry, and starts copying columns early.

**On real processes,** with the tester's rig: 2 MB/s, no liars, an idle ledger, and busy cores shared by both builds. The times are those until a node had its blocks and columns, and the rig adds up to about a second.

| Seats | The node | Round trip | Allowed | With the first fix | With the second |
|---|---|---|---|---|---|
| 31 | Killed, two clusters | 600 ms | 16 and 17 s | 36 to over 45 s, 5 nodes | 13 to 17 s, 8 nodes |
| 64 | Killed | 600 ms | 16 s | 30 and 37 s | 14 to 16 s, 4 nodes |
| 31 | Killed | 300 ms | 16 s | Not run | 8 and 9 s |
| 31 | Paused | 600 ms | 17 s | 17 and 27 s | 12, 15 and 17 s |
| 31 | Killed, at 250 KB/s | 600 ms | 62 s | Over 50 s | 49 s |
| 31 | Paused, and its link became long meanwhile | 600 ms | 16 s | 29 s | **26 s** |

The margin is thin: the times are rounded, and three equal their limit. No killed node with the second fix rebuilt a column, apart from a run that a handover spoiled (bug 145).

**Tests.** The simulator's link can now charge for handshakes and slow start. With the first fix alone, `TestANodeWithNoConnectionsReturnsOverALongLink` took 31 to 41 s at 600 ms, as real nodes do, and up to 3.6 times the backlog. It now takes about 12 s of the 17 allowed. `TestLiarsAloneCannotMakeALinkSeemLong` printed "a liar costs 1.98s", and now bounds that by 1 s. No limit, seed or link of an older test changed. The counts of [bug 72](72-narrow-links.md) are the same before and after: 32, 19 and 11 of 96 on narrow links, and 9 of 32 slow rebuilds.

**What is left.** These runs over a growing ledger missed F3's time at 600 ms, with four speeds of link, eight kinds of liar or none, and two seeds.

| The simulator | Trades a second | With the first fix | With the second | Of those, with no liars |
|---|---|---|---|---|
| With handshakes | 500 | 72 of 72 | 19 | 0 of 8 |
| | 20,000 | 72 of 72 | 53 | 5 of 8 |
| Without | 500 | 6 of 72 | 5 | 0 of 8 |
| | 20,000 | 11 of 72 | 13 | 0 of 8 |

`TestANodeWithNoConnectionsFillsALongAndFastLink` is expected to fail. A running node learns that its link has become long only when its old timings have expired, after 10 minutes. One near dealer, honest or not, keeps a far node from rule 9. No liar was run on real processes.

**Real nodes can still miss while the ledger grows.** In two runs of 31 seats, on cores that the load kept full, 16 and 17 s were allowed. Standbys had the backlog's blocks after 12, 15 and 21 s, against 34 s and over 35 s with the first fix. Dealers took 12, 16 and 28 s, against 24, 25 and 28 s. With no delay both took 3 s. When the backlog's columns were complete was not measured. A dealer's link also carried more in votes and deliveries than in what it fetched, and the simulator has neither.

| An attempt that failed | Why it was not kept |
|---|---|
| Limit a connection to twice what it carried in its last round trip | Real nodes were no faster, and at the peak on a full link all 18 runs without handshakes missed |
| Wait the whole ceiling from the first request on | Beside a lying dealer of its own, a node missed on fast links |
| Always ask for a window's worth of ranges | 8 runs of 18 missed at 500 trades a second on a full link, against 3 |

**Cost.** On a long link a stalling source still costs 1 s and the round trip, and a lying pool mate is trusted for three round trips longer. A far node that is behind makes a further handshake with every dealer, outside the window. So does any node that no dealer answers in its first second. A gateway times no dealers, so it again waits 1 s at most.

**Attempts to break it.** An independent tester ran dcbcc5d on real processes, with 7 to 31 seats on busy cores, beside 912b8e7, which has the first fix alone. Killed nodes returned over 2 MB/s and 600 ms. On an idle ledger with no liars they had their blocks in 7 to 10 s, against 12 and 19 s.

**The head start of columns lets a slow pool mate stop a far node's blocks.** The mate answered each request for a column 700 ms late, and columns had 70 KB or more. When trades resumed, three standbys of three gained at most one block in 40 to 55 s. Such answers shrink the window to 32 KiB, one column then fills it, and the next starts ahead of any block. Beside the same liar, 912b8e7 and a build with no head start were level within 22 s, and 9bdd797 stayed within 45 blocks. Beside an honest mate that could send only 60 KB/s, a standby gained 12 blocks in 55 s. With every build such a mate also held the copying to about one column a second for the whole run, since few columns were rebuilt.

Nodes also miss F3's time on an idle ledger with no liars. With columns of 90 KB they took 24, 29 and 31 s where 26 s were allowed, and 912b8e7 took 34 s. In a busier run with larger columns they took 30 to 34 s of 22. With a dead pool mate they took 15 s of 13 and 17 s of 14, and at 850 ms 18 s of 14. Five runs at 200 to 400 ms were in time, two of them only just. Six nodes at 250 KB/s with no delay took 8 to 11 s with either build. No liar tried to feign a long link on real processes.

No limit, seed or workload of an older test changed, and the simulator charges for handshakes only in the new tests. It counts no bytes for them. The new tests passed 4 to 200 times each, and none has an upper limit in real time.

## The head start keeps within its quarter

**Cause.** The head start checked the quarter of the window before it added a column, and for each mate apart. So one large column could take a small window whole, and so could small ones from several mates.

**Fix.** A copy goes first only if it fits in the quarter beside all copies under way. Any other waits its turn behind blocks and manifests.

**Tests.** `TestSlowCopiesOfColumnsDoNotStopAFarNodesBlocks` failed in both ways without the fix. `TestStorms` on 2,000 seeds and `TestCatchingUpOverAnyLink` on 8 pass unchanged.

The tester's case was run again on real processes, with 13 seats and four slow mates. When trades resumed, the standby without the fix gained no block for about 15 s and fell 137 behind. The three with it fell 57 to 65 behind at the samples taken, and all four were level after 27 s. So the stall was shorter here than the tester saw. An earlier run was void, since its slow mates served no column.

With the fix, `TestCatchingUpOverALongAndFullLinkBesideLiars` passed on its one seed, by chance: 7 seeds of 8 miss both before and after. It now runs all eight, the old one first and with the same limit, and is still expected to fail.

**Cost.** Large columns get their head start only once the window is four times their size. In the simulator with handshakes, 49 runs of 64 at the peak miss F3's time where 46 did, and 16 of 64 at 500 trades a second, as before. Beside an honest mate the real standby had its columns after 30 and 33 s, where 26 and 25 s were allowed.

**What is left.** The misses on an idle ledger remain, and a slow mate still holds the copying back, against rule 7. None of the real standbys beside one had its columns after 90 s, and they rebuilt two at most. By reading, a trial of 2 s ends before a first answer on a new connection can come, which takes 2.4 s. No fix was tried. `TestAFarNodeRebuildsBesideASlowMate` is expected to fail, and shows a milder form, since the simulated node does rebuild for part of the time. Of its 16 seeds 3 miss, against 1 before this fix, and the median time is 142 s against 117 s.

**Attempts to break it.** An independent tester checked the tests, and did not run this fix on real processes. The new test of the scheduler fails in both ways with the old code. The changed expected failure is as strict: it keeps its seed, limit and workload, and can pass only if all eight seeds do. Seed 0 is in time, and seeds 1 to 7 miss. Neither it nor `TestAFarNodeRebuildsBesideASlowMate` passed by chance: each printed the same failure in 30 runs on 1 to 4 threads, and in a build for `GOAMD64=v3`. The latter's first miss is by only 3 blocks' columns of 100, so a later change of the scheduler could make it pass with the bug still there.

That margin was then measured. The test has one goroutine, a simulated clock and fixed seeds, and printed the same failure in 300 runs with `-race` and 300 without, on 1 to 4 threads. It passes only if all 16 seeds are within 159.7 s, and the three that miss take 162, 172 and 204.8 s, in each of 20 runs. So the margin is 45 s, and chance has no part in it.

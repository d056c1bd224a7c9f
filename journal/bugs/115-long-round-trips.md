# 115. A node with a long round trip catches up far more slowly than its link allows

**Status: open.**

**Found by.** An independent review of the fixes of bugs 71 and 72, in the simulator of catch-up. Its write-up was lost, with two quick fixes that it had rejected.

**How it showed.** A standby misses 20 s of a growing ledger and returns over a link with a round trip of 600 ms. Nobody lies. It counts as level within 5 s of the tip, as on the simulator's busy machine, and has no more time than F3 allows. The table gives the runs of 8 that missed that time, and the median time as a part of it. The fix of bug 72 made it worse than the scheduler of commit 1724c7b was.

| Trades a second | Link, in times the growth | The scheduler of 1724c7b | After the fix of bug 72 |
|---|---|---|---|
| 500 | 1.25 | 8, over 1.2 | 8, over 1.2 |
| 500 | 2 | 8, over 1.8 | 8, over 1.8 |
| 500 | 5 | 6, 1.20 | 7, 1.50 |
| 500 | 20 | 0, 0.85 | 6, 1.02 |
| 20,000 | 1.25 | 8, over 1.2 | 8, over 1.2 |
| 20,000 | 2 | 0, 0.80 | 5, 1.18 |
| 20,000 | 5 | 0, 0.56 | 2, 0.80 |
| 20,000 | 20 | 0, 0.90 | 7, 1.02 |

The first row also failed with a round trip of 300 ms. No trade is at risk, but a dealer that is behind counts among the faulty.

**Cause.** The fetcher's limits took no account of the round trip.

- Beside small manifests a range holds one block, and four ranges were asked for at once. That is 6.5 blocks a second, whatever the link carries.
- The window aimed at answers of 900 ms, but each answer over 750 ms shrank it, and each over 1 s was asked for again. So it swung, and now and then fell to its floor.
- The first answers are late, because the patience starts at 250 ms. Since the fix of bug 72 that was taken for a dropped packet, and halved the window before it had opened.

**Tests.** The simulator's link now has a round trip. `TestCatchingUpOverALongLink` is expected to fail.

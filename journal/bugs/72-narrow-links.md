# 72. A node on a narrow link that drops packets fetches too much, and `make test-narrow` fails

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of links and catch-up confirmed it there.

**Last fix.** There were four more causes: empty answers cut the patience, the window opened again at once after a drop, one lost request had every waiting column rebuilt, and the same liars cut the window again and again.
`TestLargeBatchesCrossANarrowLink` and `TestLateAnswersNeverStarveARebuildOnASlowLink` pass with their limits and seeds unchanged, and `TestOneLostCopyDoesNotRebuildEveryColumn` is new. [The journal](../fetcher-traces.md) has the figures. The rest of this page is from before that.

**How it showed.** `make test-narrow` has real nodes return over links of 250 KB/s with a queue of 30 KB. Of 34 such nodes in a review's runs, 22 took in over twice their backlog and 9 missed F3's time. No trade is at risk, and the link is a twentieth of what a node needs at the peak.

**Cause.** A short queue drops packets before it delays them. The answers that came in time went on opening the window, to 380 KB, and slow answers whose piece had come meanwhile were ignored. Losses then made the pool mate late, and columns were rebuilt at 22 times the bytes.

**Fix.** Three rules changed. Every slow answer shrinks the window, down to 32 KiB. At low rates, a late answer cuts the window to what keeps up the recent rate. And a late copy from a pool mate that answers others in time is waited for up to 4 s.

That cures the case of small batches. It does not cure batches of about 40 KB. In the simulator those fail on 7 seeds of 16 where all 16 did, and they also fail over a queue that drops nothing, on 11 seeds where 14 did. So loss is not the only cause. We guess that once one rebuild has begun, its parts make every copy late. In one real run with 122 batches in the backlog, all six nodes at 250 KB/s passed, in 14 to 19 s of the 48 allowed and with at most 1.5 times their backlog. In a second, on a busier machine that made 77 larger batches, they took 25, 25, 27, 50, 53 and 58 s, and four missed the bytes. Six nodes of the old build beside them took 22, 31, 53, 55, 58 and 74 s, and five missed the bytes. All six at 1 MB/s passed. So `make test-narrow` can still fail.

These attempts failed. Halving the window on a slow answer lets liars that answer in 0.8 s starve a fast link. A floor of 8 or 16 KiB changed nothing in the simulator. The cut at all rates made `TestRebuildingEveryColumnOnABusyMachine` fail. Trusting a mate for 4 s after each timely answer left 2 seeds of 16 failing in place of 7, and would give a lying mate more hold.

A later attempt found a second cause. A request starts while the window has any room, so it can overfill it, and ranges of blocks matter most. Making each background request wait up to 1 s until it fits, at rates up to 512 KiB/s, left 6 of 128 runs with large batches failing in place of 54, and 1 of 16 slow rebuilds in place of 5. It was not kept, because it lets near liars keep a far node behind: `TestNearLiarsCannotKeepAFarNodeBehind` failed on 31 seeds of 300, where none had. Narrower forms did no better:

| The change | Large batches that fail, of 128 | Why it was not kept |
|---|---|---|
| Ranges never wait | 43 | `TestANodeReturnsOverANarrowLinkThatDropsPackets` failed |
| Ranges wait only while a manifest or column is wanted | 6 | That only hides the harm from a test whose blocks are empty. With batches in them, 5 far nodes of 30 were still behind after 90 s, where none had been |
| Ranges wait only behind a manifest or column in flight | 43 | It gains little |
| Ranges wait only while the window is under 64 KiB | 25 | 3 far nodes of 30 were still behind after 90 s |

Waiting 4 s for any late copy on a narrow link changed almost nothing. Limiting each cut to a quarter of the window made `TestANodeReturnsOverANarrowLinkThatDropsPackets` fail. All of this ran in the simulator only.

**Tests.** The simulator's link can now drop replies, which are sent again as TCP would. `TestANodeReturnsOverANarrowLinkThatDropsPackets` failed on all 16 seeds without the fix, with about 3.6 times the backlog taken in, and now takes at most 1.3 times. On the next 32 seeds, which it does not run, 3 still miss the bytes. `TestLargeBatchesCrossANarrowLink` shows what is left, and is expected to fail. `TestANodeReturnsOverANarrowLink` is the control, with small batches and a queue that drops nothing.

**Cost.** A lying pool mate that answers some requests in time can delay another column by 4 s in place of 1 s, also one that a vote waits for. A node that is short of CPU fetches with a smaller window. The effect on the slowest trades under load was not measured.

**Attempts to break it.** An independent review found that the fix caused a new bug. A node that rebuilds every column at 500 trades a second, on a fast link whose messages take up to 200 ms longer, missed F3's time in 15 runs of 80, and in none before the fix. In one of those runs nobody was late on purpose. The cut after a late answer follows the quickest answer, so with erratic delays it lowered the rate, and the next cut was deeper. `TestLateAnswersDoNotStarveARebuildOnAFastLink` printed `the node has 212 of 217 blocks, and the columns of 60`.

The cut now applies up to 512 KiB/s, where it applied up to 2 MiB/s. All 80 runs then passed, as did 32 at a half and a quarter of that load, though they still take about a third to a half longer than before the fix. Leaving the cut out, or basing it on the median or the jitter, made `TestANodeReturnsOverANarrowLinkThatDropsPackets` fail. `make test-narrow` was not run on the mend. A pool mate that is late with some of its answers did not make a node miss F3; what it costs a vote was not measured.

A second reader found that the mend narrows the new bug, and does not end it. With batches an eighth of the size, on a link of twice the ledger's growth, the same rebuild missed F3's time on 2 seeds of 8, and on none before the fix. With a sixteenth it missed on 4 seeds of 4, as it did before the fix. Cutting only up to 320 KiB/s cured the first case. But over links that drop packets, 6 seeds of 16 then failed at 350 KB/s and 3 at 450 KB/s, against 2 and none, so it was not kept. The fix stays, because the old bug needed no liars and no rebuild. `TestLateAnswersDoNotStarveARebuildOnASlowLink` is expected to fail.

The fix also slowed nodes with a long round trip, which is [bug 115](115-long-round-trips.md). The mend of that counts the limits on delay from the link's quickest answer, which helps with large batches too: over a queue that drops nothing 32 seeds of 96 fail, where 58 did. Over one that drops packets little changed. `TestLateAnswersDoNotStarveARebuildOnASlowLink` now passes, but only by the luck of its seed, since 7 of 32 still fail where 9 did. `TestLateAnswersNeverStarveARebuildOnASlowLink` runs the next seeds, and is expected to fail.

`make test-narrow` was run once on that mend, on a heavily shared machine, and **failed**. The backlog was 3.3 MB in 54 blocks. All six nodes were in time and rebuilt no column: 20, 21 and 29 s of the 50 allowed at 250 KB/s, and 6 to 7 s of 20 at 1 MB/s. But the restarted dealer at 250 KB/s took in 7.3 MB, which is over twice its backlog. The others took in 3.8 to 5.1 MB. The cause of that excess was not examined.

An independent tester then repeated that case with restarted dealers of both builds side by side, at 64 seats on busy cores. The mend made no difference. In two runs with backlogs of 3.9 and 3.2 MB, seven dealers with it took in 5.4 to 8.8 MB and seven without it 5.8 to 9.8 MB. Each mean was 7.0 MB, and two of each took in over twice their backlog. With 31 seats and small batches, all six stayed under 1.5 times.

The dealer that took in 8.8 MB for 3.2 MB rebuilt nothing. Its counters show 5.0 MB of manifests and columns, of which about 1.9 MB came twice, 0.6 MB of blocks, and 1.6 MB of ordering messages. The other 1.5 MB were headers, handshakes and packets that were sent again. So a dealer takes in more than a standby because of the ordering messages, which are outside the window: 0.5 to 1.7 MB each. They came because the committee of 64 made over 50 more blocks after the load had ended, for a reason that was not found. The committee of 31 made none.

The second fix of bug 115 changed none of these counts. In a real run beside it, on a busy machine that made a backlog of only 1.9 MB, all eight nodes met F3's time and none rebuilt a column. But the killed dealers at 250 KB/s took in 5.0 MB with that fix and 5.4 MB without, which fails `make test-narrow`, while the standbys took in 2.7 to 3.3 MB. So rebuilding is not the only waste. What the dealers' further bytes were was not measured.

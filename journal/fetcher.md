# One fetcher

[The specification](../docs/spec/fetching.md) has the rules. This is how they came about.

## The problem

A node on a link of 1 MB/s needed 100 s for 5 MB, and one on 250 KB/s never finished ([earlier attempts](catch-up.md#smaller-replies-and-no-longer-waits)). An independent review of 55a26c1 named the defect:
a timer started a second request for the same bytes, and nothing bounded the bytes in flight. It proposed headers first, small pieces from different peers, one window, a share for each peer, and priorities.
Another added that a search must never restart from the top, and that liars must not foresee its order.

We departed from that design in three places.

- **Blocks serve as the headers.** They are about 5% of the bytes at the peak, and name every manifest by hash. Manifests and columns are about 100 KB and prove themselves, so no format for smaller pieces was needed.
- **A late request is not cancelled.** Its bytes cross the link anyway. Left open, it may still be the first to arrive, and it tells the node how slow its link is.
- **Hints carry no proof.** A false one costs one request.

## What was tried

All in the simulator of `node/catchup`, whose links are shared evenly by the replies on them. None of the losers was committed.

| Option | Outcome |
|---|---|
| Patience up to 4 s, following the dealers' median | After a slow spell, two stallers in a row kept a dealer behind for 8 s, against a limit of 5. It is now at most 1 s, and the smallest window went from 128 to 64 KiB to fit. |
| A reply of blocks may take half of the window | Beside 16 small pieces it was always late, and was fetched two to four times. It is now about twice the size of its neighbours. |
| One request for blocks at a time | `TestNearLiarsAfterASlowSpell` took 12.0 to 16.4 s on 200 seeds, against a limit of 15, as the old rules had. With four ranges at once its 40 seeds took 6.4 to 13.4 s, and none of the 200 missed. |
| An empty answer ends the look-ahead | Liars that say they have nothing kept a node behind at 1.25 times the growth. The range now goes to the next dealer. |
| A late pool mate is left for a rebuild | The simulator passed. On real processes five of six nodes missed the target, and one rebuilt 166 of 256 columns. See below. |
| The window follows delay alone | With 0 to 200 ms of jitter on each message, it swung between 4 MB and 64 KB, and columns fell behind for good. It now keeps what the recent rate needs, and jitter widens its target. |
| Patience of three or four times the median | At 1.25 times a slow ledger's growth, a few runs in 72 lost too much to duplicates. Six times has not. |

The constants were tuned on the same simulator that now tests them, so it is weaker evidence than the real links below.

## Results

`make test-seeds` runs four ledgers, four link speeds, eight kinds of liar and none, and eight seeds. In the worst of those runs 64% of the bytes were new, and the slowest took 57% of the time allowed.

The ledger on a busy machine goes beyond what was asked, and has looser terms: 10 s more, and level means within 5 s. Its case with no pool mate misses them, and was left out of the test until [bug 73](bugs/73-window-ceiling.md) was fixed.

`make test-narrow` has real nodes miss 20 s at 500 trades a second. It has no liars. Each cell is the time until blocks and columns were in, and the bytes taken in, in one run on a heavily shared machine.

| Link, and who returns | da21715, before | aa192cd, 4.0 MB behind | 7b0a35e, 3.5 MB behind | The final rules, 3.8 MB behind, two nodes each |
|---|---|---|---|---|
| 250 KB/s, a restarted standby | Not in 200 s | 36 s, 8.7 MB | 22 s, 5.2 MB | 21 s, 4.8 MB; 30 s, 7.2 MB |
| 250 KB/s, a paused standby | | 84 s, 20.9 MB | 20 s, 5.0 MB |  |
| 250 KB/s, a restarted dealer | | 36 s, 8.9 MB | 23 s, 5.7 MB | 34 s, 8.1 MB; **70 s, 17.5 MB** |
| 1 MB/s, a restarted standby | 114 s | 13 s, 11.8 MB | 7 s, 4.3 MB |  |
| 1 MB/s, a paused standby | 45 s | 26 s, 25.3 MB | 6 s, 3.9 MB |  |
| 1 MB/s, a restarted dealer | 100 s | 8 s, 6.1 MB | 7 s, 4.8 MB | 7 s, 4.8 MB; 8 s, 4.9 MB |

The simulator has no lost packets and no pauses. On a real link one late copy sent every waiting column to a rebuild, at 22 times the bytes, and a paused node blamed its dealer for its own pause.
A pool mate is now kept while it answers most requests in time, is passed over for at most 2 s, and is asked again in the middle of a rebuild.

**At 250 KB/s the target is met only in some runs, so `make test-narrow` can fail.** It allows about 56 s, and twice the backlog in bytes. Three more runs tried the rules in between. Over all
builds since 7b0a35e, 22 nodes returned at that speed: 19 were in time, and 11 took in at most twice their backlog. At 1 MB/s all 18 were in time, and 13 were within the bytes.
The queue there holds only 30 KB, so we guess that TCP's own timeouts make honest answers later than the patience of 1 s. When that hits the only pool mate, columns are rebuilt that could have been copied.
Asking for one part only while a copy is a little late, and preferring peers that already have a link, came from these runs. There are too few of them to show that either helps.

**It is more code, not less.** Without comments and blank lines, the node's fetching files and `catchup` had 1,433 lines. They now have 1,398, and `fetch` adds about 690.
Budgets, lags, hedges and the second mode for repairs are gone. The queue of blocks, the ranges and the window are new.

## Standbys

The aim was half of the 4.3 µs a trade that the review measured. **That is missed.** Standbys now follow in steps, check a step's seals in one sum in which each key has one term, and wake less often.
Old and new builds ran side by side in one cluster of 64 dealers, four standbys each. The machine was so loaded that blocks came far less often than ten a second, which is where steps save the most.

| Trades and blocks a second | Before, µs a trade | After |
|---|---|---|
| 1,023 and 5.0 (the new ones under `perf`) | 15.2 to 15.7 | 10.0 to 11.7 |
| 2,398 and 3.0 | 5.7 to 5.8 | 4.4 to 4.8 |
| 1,308 and 1.7 | 7.1 to 7.6 | 5.5 to 6.6 |

On VMs with 600 nodes at 20,000 a second (7122334), a standby took 3.9 µs a trade and at most 229 MB, against 5.0 and 5.5 µs in [two earlier runs](vm-check.md) through handovers. A third of that is `pwrite`, and 11% the index of IDs.
Steps cannot touch either. We guess that the first is the cost of fresh pages in a VM, and that dropping old segments from the page cache would cut it. That was not tried.

- **Checking only a step's last seal was rejected.** It would prove the blocks, but the other seals are stored and later go into receipts. A lying dealer could leave its whole pool with false ones.
- **Steps begin only after 16 quick pulls.** With steps from the start, a test that destroys two of a batch's three holders just after its receipt lost the batch, because no standby had copied it yet.
  That is beyond the fault model, but on a quiet ledger the copy costs nothing.

## The machine that fell behind

[On VMs](vm-check.md#the-same-timetable-after-the-last-fixes-95793de), one machine's eight nodes fell a minute behind. The 9,000 false columns were not the cause: 9,674 rebuilds need 213,000 columns, so they were 4%.

We put both nodes of four seats on one core beside 12 busy loops, for each build, in one cluster at 500 trades a second. They returned after 20 s, and three rounds were called. After 100 s the old nodes had
taken in **449 MB of blocks against 44**. Six of them were 6 to 71 blocks behind, and all eight lacked 279 columns between them. The new ones were level and lacked none. Both had rebuilt about 1,600.

So a node that was short of CPU took its own delay for its peers'. Every 300 ms it asked another for the same blocks with their manifests, which made it slower still. A dealer that is behind misses deliveries, and with its only
mate as slow, each became a rebuild. This is one run with the same symptom, and the VMs' own logs cannot confirm it. Now an answer keeps its place in the window until it has been checked, and a liar is asked last for 15 minutes.

## Forged column roots

The review worked out that a gateway which forges 21 roots makes 197 nodes keep 22 columns each, 100 times its own traffic.

| Option | Verdict |
|---|---|
| Keep the rebuilt column alone | Nobody could check it. The fingerprint's seed is public once the roots are, so a liar can match it. |
| One node of the pool keeps the 22 | Any of them may be drawn, and must then serve the batch. |
| Dealers audit batches at random | At one in 256 it costs about 1% of all CPU for ever, and a hundred forgeries pass first. |
| A proof on the ledger | It is 4 MB, and a block's notes are 128 KB. |
| The victim shows its 22 columns to the dealers, who then refuse the gateway | Taken. It costs nothing until somebody forges. |

The ratio is unchanged for the few seconds before the proof spreads. Forgeries under 16 KiB are left alone, since they cost less than the batch itself. The lab's `junk_roots` forges only such batches, so it goes on lying.

## Attacked independently

**What broke: a pool mate that drips.** The specification listed it as a limit, but it could halt the ledger. A mate answers at once when the window is at its smallest, and after 230 ms otherwise. It is never late,
and its slow answers look like a full link. In the scheduler's test, three such mates gave 13 columns a second of a ledger that made 20, and a backlog of 1,000 grew to 1,839 in two minutes.
A dealer that lacks columns cannot vote for its committee's first block, and 21 liars are the mates of 21 pools. We showed the starvation, and did not run the halt on whole nodes.
Our first liar was quick at fixed intervals, and failed: the window opened all the same.

| Cure | Verdict |
|---|---|
| Compare the mate's delay with the dealers' | A standby times no other dealer, and an honest mate may be far away. Not built. |
| Rebuild whenever a vote waits | By then the backlog is a whole round's. Not built. |
| Rebuild beside the copying | One column in flight fills the smallest window, so there is no room. Not built. |
| Try both ways, and keep to the one that gains more | Taken (`fetch/bypass.go`). It judges by results, so a liar escapes it only by serving. The backlog is gone in the same test. |

The trials cost an honest slow link something. Over the 1,152 runs of `TestCatchingUpOverAnyLink`, the slowest took 67% of the time allowed, against 57%. The least share of new bytes stayed at 64%.

**What else broke: one false height.** After one full reply that claimed a height far ahead, a standby polled the dealers for the rest of a simulated two minutes, with two calls open at all times, and took 600 blocks in 600 steps against 120.
The look-ahead ended only when a search failed, and on a busy ledger the block is sealed before all dealers have been asked. It now also ends once f + 1 dealers have said that they have nothing more.

**What held.** By reading only: liars cannot have an honest gateway refused, because an accusation needs an ordered batch, whose honest signers checked its sender, and t columns that decode against a root.
What a node remembers of accusations is bounded by the gateways and nodes that the ledger has listed. Every block of a run has its own seal checked. Replies that come early are at most four.
Seeds only add sources. `catchup`'s tests also pass with drippers that take 9 s, and with tricklers that take 205 ms.

**Tests that had become less strict.** `TestAPoolWithoutItsDealerRebuildsEachColumnOnce` passes with the wait for a pool mate taken out. The tests of a dealer that is drawn again, and of a node's rebuild over a slow link, had been deleted.
`mates_test.go` has all three, and each fails with its bug planted. The old test that f liars cannot raise the waits has no equal: three of the last five dealers can raise the patience, and only its ceiling bounds that.

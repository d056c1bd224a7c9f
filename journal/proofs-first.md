# A burst, a slow gateway, and refusing proofs first

The eleventh cluster seemed to show two faults that were new in 653d9eb. Its gateways' metrics for each second show one trigger for both: the host of gateway g1 took 50 to 60% of its CPU. Both faults were in c96602a too, which met no such machine.

Those two are cured. **The scene `cpu` and `TestOverload` still miss 80%** ([bug 232](bugs/232-the-start-of-an-overload-of-cpu.md)).

## The burst

All but 4 of the 3,520 refusals were g1's. I first suspected the new rule that refuses a trade after 3 s of waiting. But the refusals began after 2 s, when the window closed.

| Second | Window | Saved | Refused |
|---|---|---|---|
| 20 to 22 | 32,768, and then 1,444 | 315 | 684 |
| 22 to 23 | 1,253 | 1,065 | 2,818 |
| 23 to 24 | 1,835 | 413 | 0 |
| 24 to 29 | Open again | 156 | 0 |

The last row is the tail: the retry schedule had booked a moment for every refused member, although most had gone elsewhere. A healthy gateway closed its window too, to 3,900 in the first burst, but all except 4 of its trades were in by then.

| Option | Verdict |
|---|---|
| A quiet gateway takes anything for 2 s | It removes a rule, but would let in over twice what `TestAQuietGatewayStillMeetsAnOverload` allows. Not built |
| The rate rises at once and falls slowly | Batches make ticks uneven, so it would overstate the capacity in every overload. Not built |
| **A quiet gateway takes 2 s of its dealers' best tick** | Chosen. It replaces the fixed 1,024. *Quiet* now means under half of that rate, since a burst's own first batches had made a gateway count as busy |

In the model, 7,000 trades at a capacity of 3,700 or 5,000 a second had about 690 or 275 refused, and now have none. A gateway whose oldest trade is over 2 s old still refuses, as g1 might have.
The next grid, at cc08dda0, again had a gateway that lost 50 to 58% of its CPU. Its window stayed open, no gateway refused a trade, and the slowest took 3.2 s. **The p99s were 3.1, 2.2 and 2.8 s, so the first burst still missed 3 s.**

At first the best tick never faded. A review showed that one stall's answers then made a loaded gateway count as quiet for ever, and doubled the worst delay of a later overload. It now fades over 16 s.

## Settlement

We had blamed reads that yield to trades. But only g1 refused any read, and in two other runs, in which every gateway was refusing trades, settlement stayed within 3 s.
During the overload settlement made about 14,000 trades a second, and 54,000 afterwards. Its memory holds about 85,000, so it went round once in 6 s. That fits a wait for the slowest gateway, though no record has the times of single reads.

These are simulated seconds for 1,000 entries through six gateways, before the cure.

| Five gateways take | The sixth too | It takes 3 s | It takes 6 s |
|---|---|---|---|
| 0.4 s | 4.4 | 7.8 | 7.4 |
| 1.2 s | 14.4 | 28.8 | 52.8 |

Under 1 s, hedges get round it. Above, the stream takes the link to be slow, holds hedges back, and gives each gateway its turn. It now passes over one that takes more than twice the median.
The last 384 of 768 entries then take 5.4 and 8.4 s, against 3.6 with no slow gateway. What is left is one page of blocks. A walk that is behind still asks every gateway for pages in turn, since that is how it leaves a liar.

## Where CPU binds

The trials play only the start of `cpu`, at 5,400 trades a second, on six cores of a machine whose load average was 40 to 270. The core's speed changed by up to half between runs.
So receipts are scaled to a core on which the arithmetic of a trade takes 90 µs, as each run's profile gave it. The capacity is then about 2,550. Differences under a tenth mean little.

Members' splitting is not the cause, since members have other cores. On the shared core there are two phases:

1. **For about 4 s, every member arrives.** The arithmetic of trades gets 11 to 17% of the core, against about 21 at best. Declined fallbacks take 6 to 8%, and over half of that is the kernel's. Page faults take 6 to 9%. A proof then serves one or two trades.
2. **Then turns take over 3 s.** Gateways refuse 3,000 to 4,000 trades a second, but go on serving 1,300 proofs, for trades that they will refuse too.

The ramp that measures the capacity meets both phases gradually. And receipts come in waves, so its best 5 s can be a fifth above its mean.

| Tried | Worst 10 s, in each run | Also |
|---|---|---|
| No change | 1,635, 1,762, 1,861 | The second had gateways at a lower priority, which the kernel probably ignored, since it groups by session |
| Handshakes take turns too | 1,566 | |
| Connections with calls in progress queue apart, and a member dials no fallback for 15 s after a decline | 1,191 | Quiet members waited for 15 s and dialled with no mark. Handshakes took 38% of the core |
| Members hold back proofs while one is slow or their trades are; trades queue apart; fewer fallbacks; longer retries | 1,406 | Few refusals, but members moved in step, and the core went idle |
| **Refuse proofs, more often the longer they have waited,** and look-ups too | 1,975 | Hardly any trade was refused |
| That, and trades queue apart | 1,854 | |
| That, and handshakes take turns | 1,832 | |
| Refuse proofs and look-ups, and handshakes take turns | 2,147 | |
| Refuse only proofs, from a wait of 1 s or of 0.25 s in place of 0.5, and handshakes take turns | 1,956, 1,915 | |
| Refuse proofs, with fewer fallbacks | 1,680, 1,905 | The first also refused look-ups, and in the second handshakes took turns |

[A patch on 0dcec0f7](prototypes/proofs-first-trials.patch) has these. Five of the early variants also ran side by side on an idle 32-core machine. That showed nothing, since the unchanged build gave 58, 74, 81 and 87%.

Refusing proofs was then [built in full](prototypes/proofs-first.patch), on 887bbc99, with a retry schedule and a guard against short pauses. **It was not kept.** Each test ran once:

| | Result | Also |
|---|---|---|
| `cpu` | **71%** of 2,844 | Each 5 s had 1,249, 2,791, 2,766, 3,381, 2,169, 2,278 and 1,839 |
| `TestOverload`, with 16 dealers on one core, before the retry schedule | **79%** | Settlement stood still for the first 30 s |

Both are within the old build's range, and it adds a rule. It removes the second phase, which leaves the first as the worst 10 s.
No order of turns helped that phase. What is left to try is a cheaper call, which costs about 100 µs whatever its answer, or a proof that one member need not fetch for each trade.

With no change, and settlement on its own connections, settlement stayed within about 10 s of an overload of `cpu`.

### Where it stands

These are all the whole runs of what was kept, on six cores, at a load average of 30 to 60. The last three also have the members' new rule for detours.

| Test | Result |
|---|---|
| `twice-no-roster`, `fivefold`, `dip` | Pass, the first two with 123 and 86% |
| `make test-overloads` | Passes |
| `cpu` | **59% of 3,360: fails.** Each 5 s had 1,541, 2,450, 1,990, 2,791, 2,147, 3,670 and 2,889 |
| `TestOverload`, with 16 dealers on one core | **65%: fails.** Its first 10 s had 994 a second, which is also under half of the best, 2,182. Its mark for bug 232 excuses neither figure |

Both shares are lower than before, though the receipts are those of the runs above: 1,996 against 2,017, and 1,415 against 1,428. It is the best spell that varied.
To see whether the larger burst had hurt the start, the flood's first 20 s were played with the old window and the new in turn. The first 10 s had 1,260, 1,293 and 945 a second with the old, and 1,176, 1,508 and 1,418 with the new.

**A settlement that starts in that flood gives nothing for 5 to 30 s,** in every build. It then catches up at once. It shares its connections with the trades there, and its window starts at 32 KiB, so my guess is a slow start with round trips of seconds. That was not traced, and has no test.

## Each device taken out alone

[A patch on bcc9998f](prototypes/gateway-devices.patch) has a switch for each. The gateway's tests ran once for each switch. Where none failed, the first 20 s of `fivefold` and `twice` were played, once each, or 12 s of `cpu`.
With every device, `fivefold` had 1,242 receipts a second in its worst 10 s, 1,473 in all, and 29,333 refusals. `twice` had 1,326, 1,520 and 20,734.

| Taken out | What got worse | Decision |
|---|---|---|
| A rationed member's longer wait, until its places come free | No test, and no receipts: 1,297 and 1,518, and 1,384 and 1,511. Refusals were 28,890 and 23,061 | **Deleted** |
| Rations | No test of the gateway. `fivefold` saved as much, with 51,738 refusals | Kept |
| The window's slow last half | No test. 2 to 3% fewer receipts in both scenes, and 40,006 and 25,241 refusals | Kept, on weak evidence |
| The pause before a proof | No test. `cpu` had 1,589, against 1,861 | Kept, on weak evidence |
| A third as many called back | `TestFewAreCalledBackInAnOverloadAndAllInAStall`. With the first row out too, `twice` had 1,239, 1,498 and 28,811 | Kept |
| Closing the window before a trade is 2 s old | `TestAQuietGatewayStillMeetsAnOverload`, and one more | Kept |
| Opening it slowly while trades queue | `TestOverloadKeepsTheLedgerBusyAndTheBacklogShort`, and one more | Kept |
| The longest wait | `TestATradeThatHasWaitedTooLongForCPUIsRefused`, and one more | Kept |
| Doubling the beat for turns | `TestALongWaitForTurnsStretchesTheBeatAtOnce` | Kept |
| Larger batches in a crowd | `TestACrowdedGatewayCutsFewerBatches` | Kept |
| Fewer batches for slow dealers | `TestDealersThatAreBehindGetFewerBatches`, and one more | Kept |
| The ceiling on queries | `TestReadsYieldToTradesOnlyUnderOverload`, and four more | Kept |
| Its lasting until the refused are back | `TestReadsYieldUntilTheRefusedHaveReturned` | Kept |
| Its covering receipts at hand | `TestLookUpsOfRecentTradesYieldToo`, and one more | Kept |
| Delaying fallbacks, or declining them | `TestAFallbackWaitsOnlyWhileTradesAreLateHereToo`, for each | Kept |
| The pacer | `TestReadsYieldToTradesOnlyUnderOverload` | Kept |
| Dropping its burst | `TestNoBurstOfBulkDataPassesSlowTrades` | Kept |

Many of those tests assert the device itself, so they show that it works and not that it is needed. Turns were not taken out again, and nor were the devices of [the earlier table](collapse.md#what-each-limiter-is-worth) that guard against cheaters.

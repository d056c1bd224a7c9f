# 50. One slow clock beside 21 silent dealers all but stopped saving

**Status: fixed.**

**Found by.** An independent review of ordering, at 1724c7b. A part of it was known before.

**How it showed.** A dealer whose clock was over 10 s slow refused every other dealer's block as dated ahead. Beside 21 dead or silent dealers its vote is needed, so only its own turn made a block, and the timeouts grew. A review saw blocks minutes apart in the simulator at 16 seats.

**Cause.** Each dealer took its own clock for the truth, whatever the others said.

**Fix.** A dealer that refuses a block for its date alone withholds its prevote, and gives it once more than half of the seats have prevoted that block. At least 12 of those are honest. Everything else in the block is checked first, the expiry of a decree included, and is never overruled in this way.

Two other fixes were tried and dropped. In one, proposers dated their blocks by the half-speed clock whenever the timeouts had grown. That dated a receipt 64 s before its trade was sent, with no wrong clock at all. In the other, f+1 prevotes overruled a clock. One honest dealer with a fast clock then let the liars date the ledger as far ahead as that clock, and a ledger's time never runs backwards.

Some such trade is forced. A dealer with a slow clock cannot tell k honest prevotes from those of liars and fast clocks. So if k prevotes overrule it, 43 − k slow clocks are allowed for, and k − 22 fast ones. A majority gives 10 and 11. With 4 seats a majority is a quorum, so nothing changes there. What more wrong clocks do is [bug 103](103-many-wrong-clocks.md), which is fixed in part.

**Tests.** [SlowClocksStopNoBlock](../ibft-tests.md) runs the real engines beside dead, silent and late liars, with one slow clock and with as many as are allowed for. Without the fix it printed `a batch waited 9.504s, and 9 honest proposers lost their round` for one, and `a batch waited 3m3s` for two of 13. [LiarsAndAFewFastClocksCannotDateABlockAhead](../ibft-tests.md) printed `12 of the liars' blocks were sealed` with the threshold at f+1. `TestOnlyARefusalOfTheDateCanBeOverruled` holds the node's part, and `TestAnOutageDoesNotBackdateLaterReceipts` guards against the first failed fix.

**The case on real processes.** An independent checker ran 16 dealers, killed 5, and set the clock of one more back by 15 s. For that the program was built against a copy of Go's `time` package that adds an offset. Members then sent two trades a second for 60 s, and were given 20 s more. Each commit was run once, and in both runs the slow dealer logged that it refused blocks as dated ahead.

| Commit | Before the clock was set | Afterwards |
|---|---|---|
| 1724c7b | 30 of 30 saved, the slowest in 0.19 s | 23 of 120 saved, and no receipt for 68 s |
| f4a6b57 | 30 of 30 saved, the slowest in 0.28 s | 120 of 120 saved, the slowest in 0.72 s |

No real cluster of 64 dealers was run in this way.

**Cost.** To date the ledger ahead, 21 liars need 12 honest dealers with fast clocks, where they needed 22. A dealer with a slow clock votes one message later than the rest. A proposer with a fast clock now uses up the wait for a proposal, 220 ms, where it was refused at once. In the simulator at 22 seats, with no liar and 7 fast clocks, the longest wait for a block went from 0.2 s to 0.6 s. Beside 7 dead dealers, 7 fast clocks stalled saving for 16 s at a time before the fix, and for 44 s with it. The fix of bug 103 has since won both back.

**Attempts to break it.** An independent review tried twelve kinds of liar beside two slow clocks of 13, on near, distant and busy machines. No honest proposer lost a round. Twelve runs with crashes, lost logs, liars and one slow clock of 7 all resumed. It measured the cost of fast clocks, above.

It found one hole. A dealer stopped checking a block at its date, so 33 voting keys could have had honest dealers seal any header by dating it ahead, where that took 43. That is beyond 21 liars, but the threat model counts on 43. `TestDatingABlockAheadHidesNoOtherFault` printed `most seats could have this dealer vote for a false registry`. The date is now refused last. `TestOnlyARefusalOfTheDateCanBeOverruled` now composes a sound block where it had an empty header, and the simulator's dealers likewise check a block before they refuse its date.

A second review attacked that mend, since a voter now composes blocks of any date. At each block of a handover it had a voter check five dates, up to the largest that a header holds. Each was refused for its date alone, and none stopped the node. The new test fails if the date is refused first. The changed one is as strict: it fails if a refusal of the date hides an expired decree. By reading, the simulator's change only adds the time of a check, and alters no limit, workload or seed.

The review judged the old bug the worse one, and kept the fix. One slow clock stopped saving. Twelve fast ones beside 21 liars misdate receipts and slow the rounds, but trades are saved and time does not run backwards.

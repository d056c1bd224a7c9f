# 600. A slow clock backdated receipts beside a dead dealer, or after a blackout

**Status: a limit.**

**Found by.** An independent tester, a model, who attacked the fix of [bug 471](471-a-liar-backdated-receipts.md).

**How it showed.** Of four real dealers, one was killed and another's clock was set back by 100 s. The next twenty receipts were 11 to 29 s early, and falling further behind. A paused dealer did the same.
The blackout was not reproduced on real processes, in 33 restarts beside one slow clock. Its cause was read, and then shown in a test.

**Cause.** There were two.

- Beside f dead dealers, a few slow clocks can veto every right date. Only their own blocks are then sealed.
- A voter took the moment at which it got the last block for that block's age. After a restart or a partition, a date that left out the whole blackout so looked current.

**Fix.** A dealer that doubts a date asks the others for the time. If a quorum answers, and most of them are 5 s or more ahead of it or behind it, it dates and judges blocks by their median, and logs a warning. Expiries still go by its own clock.
A voter counts a block's age from when it checked the proposal. If it never did, it goes by its clock alone. The rules of voting, and the messages, are unchanged.

| Option | Why not |
|---|---|
| Never to stop doubting an early date | One slow clock of four, beside a dead dealer, would halt the ledger, against P43. |
| f + 1 votes overrule a doubt | [One fast clock then lets the liars date the ledger ahead](50-one-slow-clock.md), with every dealer up. |
| A dealer trusts the time that has passed since the last block | It needs slack in each block, which liars can add up. Nor does it outlast a restart. |

**Cost.** While the liars and the dealers out of reach are at most f together, a wrong date takes as many wrong clocks as before. Beyond that it could take fewer. So a correction needs half of all seats, unless the last sealed date and the time since bear it out. None is over a day, unless both agree. Fewer than half set no clock back, since a few fast clocks only lose their turns.
Beside a dead dealer, two fast clocks of three now outvote the right one. A dealer asks at most once in 2 s, and never while all clocks agree and nobody lies.

**The limit.** If half of the clocks that answer are slow, nothing tells that from half being fast, and the slow ones date the ledger. So do clocks that those bounds leave slow, if their votes are needed. Two of seven that restart slow, on a ledger that has been quiet, are such a case: to overrule them would let a minority date the ledger far ahead, for good.
[No rule can cure that case](../slow-clocks.md), even with a new protocol. The same attempt cured clocks that are over a day slow, as on a machine that starts in 1970.

**Attempts to break it.** The first form let most of any quorum move a clock by a day. An independent tester, a model, so had three fast clocks of seven date real receipts 8 h ahead, while two dealers were down or ran e4252846.
The second form let them move it by five minutes. They then dated receipts 280 s ahead, and two clocks that were an hour slow backdated again. To ask the last sealed date was that tester's idea.
A dealer that refuses to tell the time counts as agreeing (`TestDealersThatWillNotTellTheTimeCountAgainstACorrection`).

**Tests.** `TestADealerThatDoubtsADateAsksTheTimeUntilItsClockIsMended`, `TestASlowClockFollowsMostOfTheDealersThatAreLeft`, `TestAClockThatIsYearsSlowFollowsTheDealersThatTheLedgerBearsOut` and `TestADateThatLeavesOutABlackoutIsDoubted` fail without the fix. `TestOnlyMostOfAQuorumMoveAClock` and `TestLateAnswersMoveNoClock` try its guards. `TestEverySlowClockThatIsNeededIsCorrected` is expected to fail.
On real processes, built against a `time` package that adds an offset, no receipt was a second early with the fix, and none took over half a second.

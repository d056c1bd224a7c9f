# Why a few slow clocks can still date receipts early

**The problem.** Beside f dead dealers every other vote is needed, so slow clocks can veto the right date ([600](bugs/600-slow-clocks-backdated-receipts.md)). Two cases were left: a clock that is over a day slow, and a minority of clocks that restart slow on a quiet ledger.
We tried both again, and this time the protocol was allowed to change.

## Over a day slow: cured

A dealer ignored any clock that was over a day from its own, so that liars and wrong clocks could not move it far. But a machine that starts in 1970 has a second witness, which is the date of the last sealed block.
It now follows half of the seats as far as that date and the time since bear them out. That gives liars nothing new: the ledger must already have that date, and they need the same 11 honest clocks beside their 21 as for a smaller move. No message changed.

## A minority that restarts slow: no cure exists

Take seven dealers, of which two may be faulty. A and B have just started, and the last block is an hour old. Their clocks say 12:00. C, D and E say 12:02, and F and G are silent.

1. In the first world it is 12:02. A and B are slow, and F and G are dead.
2. In the second it is 12:00. C and D lie, E is fast, and F and G are honest but delayed.

A and B have the same clocks and disks in both worlds, and get the same messages. So they do the same in both, whatever the messages are, and no block is sealed without them. They have three choices.

| A and B | First world | Second world |
|---|---|---|
| Sign nothing | Saving stops, against P43 | Saving waits for F and G |
| Sign 12:02 | Right | One fast clock and the liars date the ledger ahead. Its time never runs backwards, so grants and offers expire early and every later receipt is wrong |
| **Sign 12:00** | Receipts are early until a clock is mended, or F or G returns | Right |

The third does the least harm, needs more wrong clocks, and ends by itself. The two worlds are one row of `TestOnlyMostOfAQuorumMoveAClock` and the expected failure `TestEverySlowClockThatIsNeededIsCorrected`, which give the same readings and want opposite results.

These changes of protocol were worked through on paper, and none was built.

| Change | Why it does not help |
|---|---|
| Date a block by the median of the times in its commit votes | The median of that quorum is E's clock in the second world. It is the second choice. |
| Put the range of the voters' clocks in the receipt | The receipt is then true in both worlds, but any one liar can make the range useless, and billing must still put each trade in one period. |
| Have blocks carry signed time from outside servers | It tells the worlds apart, by trusting parties outside the consortium, and saving stops when they are out of reach. Operators get the same by running authenticated NTP. |
| Seal empty blocks on a quiet ledger, so that the last date is always recent | It narrows the case to blackouts, in which no block is sealed, and those are when clocks restart. It also makes 600 nodes store blocks for ever while nobody trades. |

So this is a limit. It needs f dealers to be down or lying, and wrong clocks as well.

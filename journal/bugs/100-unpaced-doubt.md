# 100. Liars and one overloaded dealer made saving collapse

**Status: fixed in part.**

**Found by.** An independent review of the fixes of [bug 29](29-trades-in-doubt.md) and [bug 30](30-late-blocks.md).

**How it showed.** A review of the fixes of [bug 29](29-trades-in-doubt.md) and [bug 30](30-late-blocks.md) had one of four dealers refuse every share, in simulated time, while another could check a third of the trades that were offered. Before those fixes the gateway saved what that dealer could check, after 2 s each, and told the rest `overloaded`. With them, once members had earned credit, it took every trade and saved none.

**Cause.** Liars who refuse every share make the slowest honest dealer necessary. A quorum still answers at once, which the window took for progress, and each trade then gave its places back. So nothing slowed the members. The dealer's queue grew to the 10 s after which a gateway gives up, and each batch was given up before the dealer had finished it.

**Fix.** A trade that no quorum has accepted 2 s after a quorum answered halves its member's credit. Credit also applies while over 2,048 places are in doubt. Only a member's own trades slow it, so cheaters cannot use this against others. Barring a member while it had such a trade was tried first. At ten times the dealer's capacity, with trades that were sent again, it saved less than half of what the dealer could check.

A member with no credit may still have one trade at a time, and those alone can be more than 10 s of the dealer's work. Turning such members away would let cheaters shut them out, which is bug 29. So two more rules keep that dealer's work from being lost. A gateway waits 10 s longer, at most twice, while most of a batch needs a dealer that is answering earlier ones. And when such a dealer does miss a batch, it is spared every overdue one, and goes on with the newest. With 40 members and 20 s of work, either rule alone was not enough: skipping saved 27 to 36 of 50, and waiting saved 24. Together they saved 49 of 50, and 268 to 272 of 300 over 150 s.

One part is open. A dealer that takes about 10 s over a single batch looks like one that is mute, and is given up. For full batches that is a dealer below about 100 trades a second for each gateway. With the dealer above at half its speed, batches grew to 12 s of work, and 87 to 98 of 150 trades were saved. Waiting the whole 30 s after any one answer was tried, and saved 90. So was waiting 30 s for any dealer that most of a batch needs, even a silent one. That saved the batch of twenty seconds, but `TestTradesInDoubtKeepNoHonestTradeOut` failed, and the dealer that answers out of order saved 39 of 50 in place of 47. Smaller batches for such a dealer were not tried. The fixes of bugs 29 and 30 stay, since their faults need no overload.

**Tests.** `TestTradesThatNeedAnOverloadedDealerArePaced`. Without the fix its case of few members printed `0 trades were saved, where the slowest dealer could check 250`, and with it about 250 are saved. Its case of many members printed `10 trades were saved, where the slowest dealer could check 50` with credit alone. `TestOneLateBatchLeavesABusyMemberHalfOfItsPace` is described below. The case of twenty seconds in `TestABatchThatNeedsASlowDealerIsSaved` is expected to fail. `TestAStormOfTradesInDoubtKeepsNoHonestTradeOut` and `TestASmallSiege` pass on the final fix. All of this ran in simulated time only.

**Cost.** If liars make a dealer necessary that is over 2 s late at any load, a gateway carries about 2,048 places and one trade for each member. A member whose trades stay overdue starts slowly afterwards, for as long as credit applies. A liar that answers old batches now and then can keep a batch that is mostly cheaters' in doubt for 30 s. A dealer must repair the columns of batches that it was spared.

**Attempts to break it.** A second review found that credit was halved once for each trade, so that one late batch left a busy honest member nothing: `TestOneLateBatchLeavesABusyMemberHalfOfItsPace` printed `a member with 5120 places in flight is left a credit of 0`. Halving now stops at half of what the member has in flight. That review also wrote the two rules for a dealer with a long queue.

A third review attacked those changes, at four seats in simulated time.

- **Skipping lost good work.** A dealer that was 8 s late but kept up, and missed one batch, was spared every overdue one. `TestADealerThatMissesOneBatchIsNotSparedTheRest` printed `13 trades were given up, where the dealer missed one`. A dealer that has answered a later batch is now spared nothing, and the overloaded dealer still saves 49 of 50. An overloaded dealer that answers out of order may so be spared later, or not at all, as measured below. No way was found for liars to have an honest dealer skipped unless it is 10 s late with a batch.
- **A liar can hold batches three times as long.** With 200 trades a second offered to the pipeline alone, three quarters of them cheaters', a liar answered three batches in ten, after 9, 18 and 27 s. The oldest batch was then 30 s old and 266 were open at once, against 10 s and 100 with a mute liar. No honest trade was lost. With a quarter of the trades cheaters', the liar gained nothing. Bytes were not measured.
- **Places, handovers and credit** were only read. A trade in doubt has given back its places in the window, though it stays longer in the room for doubt. A handover closes the pipeline without waiting for any batch. Halving never raises a credit.

A fourth review saw the test of that last mend fail without it, and **found that the mend has a cost**. It ran the case of many members with a dealer that answers out of order, three times each in simulated time. These are the trades saved, of the 50 that the dealer could check:

| The dealer takes | Before the mend | With it |
|---|---|---|
| its batches in order | 49 | 49 |
| the second in its queue at every other turn | 49 | 49 |
| the newest at every tenth turn | 49 | 36 to 39 |
| the newest at every third turn | 47 | 30 |

The last two are below the 40 that `TestTradesThatNeedAnOverloadedDealerArePaced` asks of a dealer that keeps order. By reading, a real dealer admits a gateway's batches in the order in which they reach its queue, and opens several at once. So it would take a delivery that is sent again, or a small batch that overtakes large ones, to disturb the order. How often that happens was not measured.

That is now mended too. One answer out of turn no longer shows that a dealer keeps up: it must have answered most of the batches from the missed one to the newest that it has answered. Without that, `TestTradesThatNeedAnOverloadedDealerOutOfOrderArePaced` printed `30 trades were saved, where the slowest dealer could check 50`. With it, 47 were saved in each of eight runs, and `TestADealerThatMissesOneBatchIsNotSparedTheRest` still passes. Nobody has yet tried to break this mend.

**A dealer that says nothing for over 10 s.** To wait 30 s with every batch had let cheaters keep three times the room. In [a later patch](../prototypes/one-batch-waits-for-silence.patch), one batch in 20 s waits so long, if most of it needs the silent seats. Once the dealer answers that one, the rule for a long queue covers the rest.
The case of twenty seconds then passes, and `TestTradesInDoubtKeepNoHonestTradeOut` keeps its limits. The first form cut the dealer that answers out of order from 47 trades to 39, so a batch gets no such wait once its seat has answered a later one.
A steady overload at half of that dealer's speed saved 21 of 25 with the rule and without. All of this ran in simulated time only.

**The patch stayed out,** because `make test-search` and the workloads have not run with it. With it, a batch that takes over 30 s is still lost. By reading, so is one of over 10 s if cheaters take the longer wait for a batch of their own, or a liar skips it and answers the next.

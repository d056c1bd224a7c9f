# 472. A liar could put off the draw of an idle ledger that is dated ahead

**Status: fixed.**

**Found by.** An earlier review by a model, which left it [as a limit](../late-and-early.md).

**How it showed.** In the test below, a liar seals a block with the last one's date twice a minute, and the draw never comes.

**Cause.** Such a ledger's time goes by each dealer's slow clock, which every block sets back to within a second of its date.

**Fix.** Once its slow clock has lost 10 s so in an epoch, a dealer calls for a block whenever that clock is half a second past the last. A liar's block can then take nothing from it.
Letting the clock keep the spell was rejected on paper, since liars could then save up time and hurry a handover's ticks.

**Cost.** A ledger that is dated ahead, and has such a liar or very slow blocks, makes an empty block about every second until its next handover.

**Attempts to break it.** An independent tester, a model, paused a dealer whose clock was a minute slow. The block that it got late looked like a liar's, and an idle ledger then made 29 blocks in 30 s.
The count now ends at any block that is dated past the dealer's slow limit, which most dealers accept only by their true clocks: `TestADealerWithASlowClockSoonStopsKeepingTime`.

**Tests.** `TestALiarCannotPutOffTheDrawOfAnIdleLedger` fails without the fix. It drives the agenda alone, and was not shown on real processes.

# 149. The console said "Taking trades" through a partition

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes at 9bdd797.

**How it showed.** Four dealers were split two and two, and the console and the gateways reached both sides. No trade was saved and `sealed status` said so, but the page stayed green, with "4 of 4 at work", in 4 looks of 4.

**Cause.** It is [bug 35](35-status-through-a-partition.md), which had been fixed in `sealed status` alone. The console ignored the links that each dealer reports.

**Fix.** A dealer that reaches no quorum of the working dealers is shown as cut off, and is not at work. As in `sealed status`, that is the dealer's own word, and comes some seconds late.

**Tests.** Without the fix, `TestDealersThatReachNoQuorumAreNotAtWork` printed "with 3 dealers apart, 7 are at work". The other tests' healthy dealers now say that they reach all. With the fix, the tester's script showed "No quorum" in all 4 looks, and "Taking trades" before and after.

**Cost.** None.

**Attempts to break it.** An independent tester cut four real dealers apart in six ways. The console was right for two and two, one and three, one cut link and a ring, and raised no alarm on an idle ledger. It said "No quorum" while trades were saved, as does `sealed status`, where the dealers reached one another only through a third: in 4 runs of 4.
It also said so for under a second in 3 of 36 handovers. A console without the fix watched 16 of those, and did so in one.

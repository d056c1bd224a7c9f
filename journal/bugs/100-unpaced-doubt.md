# 100. Liars and one overloaded dealer made saving collapse

**Status: fixed in part.**

**How it showed.** A review of the fixes of [bug 29](29-trades-in-doubt.md) and [bug 30](30-late-blocks.md) had one of four dealers refuse every share, in simulated time, while another could check a third of the trades that were offered. Before those fixes the gateway saved what that dealer could check, after 2 s each, and told the rest `overloaded`. With them, once members had earned credit, it took every trade and saved none.

**Cause.** Liars who refuse every share make the slowest honest dealer necessary. A quorum still answers at once, which the window took for progress, and each trade then gave its places back. So nothing slowed the members. The dealer's queue grew to the 10 s after which a gateway gives up, and each batch was given up before the dealer had finished it.

**Fix.** A trade that no quorum has accepted 2 s after a quorum answered halves its member's credit. Credit also applies while over 2,048 places are in doubt. Only a member's own trades slow it, so cheaters cannot use this against others. Barring a member while it had such a trade was tried first. At ten times the dealer's capacity, with trades that were sent again, it saved less than half of what the dealer could check.

A member with no credit may still have one trade at a time. If those alone are more than 10 s of the dealer's work, much of that work is lost. With 40,000 members who all have trades waiting, that is a dealer below 4,000 trades a second for each gateway that they try. This part is open, and no fix for it was tried. Turning such members away would let cheaters shut them out, which is bug 29. Serving a late dealer's newest batch first, at the gateway and at the dealer, might do. The fixes of bugs 29 and 30 stay, since their faults need no overload.

**Tests.** `TestTradesThatNeedAnOverloadedDealerArePaced`. Without the fix its case of few members printed `0 trades were saved, where the slowest dealer could check 250`, and with it about 250 are saved. Its case of many members is expected to fail: it saves 10 to 25 of 50, and saved none without the fix.

**Cost.** If liars make a dealer necessary that is over 2 s late at any load, a gateway carries about 2,048 places and one trade for each member. A member whose trades were overdue starts slowly afterwards, for as long as credit applies.

**Attempts to break it.** The fix has had no second reader.

# 63. A burst of bad shares has dealers refuse an honest gateway

**Status: fixed in part.**

**How it showed.** A review had one member send 2,600 trades of 64 KB with bad shares, once, to a gateway of four dealers in simulation. Five seconds later an honest trade took 57 s.

**Cause.** A dealer charges each batch to its gateway until it is ordered, and a batch that holds only bad trades never is, so its charge stays for a minute. The gateway went on dealing the queued trades of a member that it had already throttled.

**Fix.** A member that is throttled, or past the credit of [bug 29](29-trades-in-doubt.md), loses its queued trades when a batch is cut.

Hundreds of members with a few large bad trades each can still use up the quota of a gateway so quiet that their batches hold no honest trade. That part is open, and no fix has been tried. The gateway could track its own charges, and past half of the quota deal the trades of members without credit only beside one of a member with credit. That would keep an honest newcomer waiting too.

**Tests.** `TestTheQueuedTradesOfAThrottledMemberAreNotDealt`. Without the fix it printed `got bad_share: 2 dealers refused their shares, want throttled`. `make test-overloads` runs the review's own case, `TestOneBurstOfBadSharesDoesNotShutAnHonestGateway`. On the fix its honest trade took 81 ms. `TestManyMembersWithABadTradeEachDoNotShutAQuietGateway` shows the open part, and is expected to fail.

**Cost.** One more check for each trade when its batch is cut.

**Attempts to break it.** An independent review checked, by reading only, that a trade which is barred at the cut gives back its places once, is never dealt, and does not take its member's last trade with it. It found no fault.

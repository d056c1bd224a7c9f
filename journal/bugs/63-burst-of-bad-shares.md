# 63. A burst of bad shares has dealers refuse an honest gateway

**Status: fixed.**

**Found by.** An independent review of the gateway and the save path, at 1724c7b.

**How it showed.** A review had one member send 2,600 trades of 64 KB with bad shares, once, to a gateway of four dealers in simulation. Five seconds later an honest trade took 57 s.

**Cause.** A dealer charges each batch to its gateway until it is ordered, and a batch that holds only bad trades never was, so its charge stayed for a minute. The gateway went on dealing the queued trades of a member that it had already throttled.

**Fix.** A member that is throttled, or past the credit of [bug 29](29-trades-in-doubt.md), loses its queued trades when a batch is cut.

That left hundreds of members with a large bad trade each, who could still use up the quota of a quiet gateway. Rationing members without credit was considered and not tried, since it would keep an honest newcomer waiting too. Instead the gateway now has such a batch listed. It offers a bare certificate, of any quorum of acks, once every trade is lost, or once a large batch has been in doubt for 2 s. Blocks could already hold an entry that accepts nothing, but dealers dropped its certificate as needless. They now keep the first for each batch. The listing refunds the charge, and takes the batch out of the 1 GiB that [bug 45](45-unordered-batches-stay.md) allows to be pending.

**Tests.** `TestTheQueuedTradesOfAThrottledMemberAreNotDealt`. Without the fix it printed `got bad_share: 2 dealers refused their shares, want throttled`. `make test-overloads` runs the review's own case, `TestOneBurstOfBadSharesDoesNotShutAnHonestGateway`. On the fix its honest trade took 81 ms. `TestManyMembersWithABadTradeEachDoNotShutAQuietGateway` printed `the honest trade has no receipt after 2 s` without the bare certificates. `TestALargeBatchInDoubtIsListedBeforeItIsGivenUp` printed `the last block lists 0 batches`, and `TestABatchWithNoAcceptedTradeIsListedOnce` printed `0 certificates wait for a block, want 1`. `TestABatchOfBadTradesIsListedAndSavesNothing` runs whole nodes in simulated time, and printed `the batch made 0 blocks and 0 trades, want 1 and 0`. No test fills the 1 GiB.

**Cost.** One more check for each trade when its batch is cut. A batch of bad trades now takes an entry in a block, and stays in every node's history, which is what as many good trades would cost. A large batch that waits over 2 s for a dealer takes one entry more.

**Attempts to break it.** An independent review checked, by reading only, that a trade which is barred at the cut gives back its places once, is never dealt, and does not take its member's last trade with it. It found no fault. Nobody has yet tried to break the bare certificates.

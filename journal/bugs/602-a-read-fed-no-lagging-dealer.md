# 602. A read of an earlier block fed no dealer that lagged

**Status: fixed in part.**

**Found by.** An independent tester, a model, on real processes. It is in e4252846 too.

**How it showed.** Two honest dealers of four were in the gateways' reach. One was cut off from the other nodes, and a few blocks behind. Reads failed for as long as they were tried, unless the trade was in the last block. A failed look-up of any ID cured that.

**Cause.** A gateway sends lagging dealers its recent blocks after a question that they could not answer. For reads it did so only along with the offer of its last block.

**Fix.** Every read that gets too few answers sets that off. The tester then restarted the gateways, which forgot the block. So a gateway now fetches such blocks from another dealer, ten a second at most.
A dealer that restarts while it is cut off from every node still answers nobody, since it cannot tell that it has caught up ([470](470-votes-were-not-relayed.md)).

**Cost.** Such reads now bring a small question to each dealer, at the pace and within the budget that look-ups had, and only while the ledger has stood still for 3 s.

**Tests.** `TestAReadOfAnyBlockHasTheGatewayFeedADealerThatLags` and `TestAGatewayThatHasRestartedFeedsADealerFromAnother` fail without the fix. The tester's cases pass with it, but for the dealer's restart. No cure for that was tried, and `TestADealerThatRestartsWithOnlyAGatewayInReachServesReads` is expected to fail.

# 8. Liars made a returning dealer answer while it knew that it was behind

**Status: fixed.**

**Found by.** An independent review of links and catch-up, at 1724c7b.

**How it showed.** A review stopped a dealer, revoked a grant, and started the dealer again with a backlog that took some seconds to fetch. Nobody was cut off, and every honest dealer told it that it was behind. The liars told it a height of zero. Three seconds after its start it gave its vault share of a trade to the revoked grant.

**Cause.** A node answers readers once f + 1 dealers, itself included, are no further along and 3 s have passed, so that 22 dealers can serve when the rest are down. That rule did not look at what the other dealers had said, and f liars and the node itself are f + 1.

**Fix.** The node does not answer while f + 1 dealers say that they are ahead, since one of them is honest. A height counts for this under any key, because a dealer whose epoch has closed has erased its voting key. The first form of this fix could stop reads for good: an honest dealer said that it was a block ahead and was then lost, the liars said the same, and their word never expired. So a node that is held back asks those dealers again in every round, and counts only those that repeat it.

**Tests.** Without the fix, `TestAReturningDealerDoesNotAnswerWhileItKnowsThatItIsBehind` printed `the dealer gave its vault share of a trade to a revoked grant`. `TestDealersThatAreAheadHoldANodeBackWhileTheySaySo` tries the rule alone, with and without voting keys, and with a dealer that is lost at three moments.

**Cost.** A node that is behind and can catch up answers no reader until it has. While it is held back it asks the dealers that are ahead for their height five times a second.

**Attempts to break it.** An independent review restarted only f + 1 dealers after a blackout at each of 30 writes of a block, and they served a reader each time (`TestAThirdOfTheDealersServeAfterABlackout`). It checked that the planted flaw whose text changed is still caught. By reading, it found no way round the rule for a dealer that is starting, and one cost: a height under any key can come from whoever answers at a dealer's address. So somebody who holds the addresses of enough dead dealers to make f + 1 with the liars can keep a restarted dealer from answering, for as long as no quorum is up.

# 1920. Beside f dead dealers, one dealer with few links stopped every large batch

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Two of seven dealers were dead, and one live dealer reached only one other, which reached all. Small trades were saved, since votes are relayed. A trade of 40,000 bytes got no receipt in 60 s.

**Cause.** From 32 KiB a gateway sends no spares, and a dealer fetched each from the signer whose column it is. So it needed direct links to f signers.

**Fix.** When it has nobody left to ask, a dealer asks each signer that it has a link to for the spares which that one has fetched. It is the call by which it asks a [gatherer](../gatherers.md).
The tester had suggested that the gateway deliver again with f spares. That would let slow dealers multiply a gateway's bytes.

**Cost.** Such a dealer waits for one more hop, and for up to 4 s at each neighbour that has nothing. Its neighbour must run this build, must have been delivered the batch, and must itself reach enough signers.
A dealer that has lost its disk still fetches its old spares only by direct links.

Bugs [1991](1991-dealers-with-few-links-waited-for-each-other.md) and [1992](1992-a-hanging-request-barred-the-last-resort.md) were gaps in this fix.

**Test.** `TestALargeTradeIsSavedThoughADealerHasOneLink`.

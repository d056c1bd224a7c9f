# 927. A block from before an outage set a member's clock back

**Status: fixed.**

**Found by.** An independent tester, a model, by reading. A stress test of 96 offers at the end of six outages did not meet it, and a test against a model of the ledger does.

**How it showed.** `Member.Now` returned a time that was a whole outage ago, and corrected the member's clock by it. New offers then expired early, and new keys were dated in the past.

**Cause.** When the tip was old, `Now` waited for one later block, and believed its date. But that block may have been proposed before the outage, and only sealed after it.

**Fix.** A block that is behind the member's clock is believed only if it is at least two after the tip at the call. It was then proposed during the call.

**Cost.** A member whose clock is fast waits for two empty blocks in place of one.

**Test.** `TestABlockFromBeforeAnOutageDoesNotSetTheClock`. The ledger of `TestAnOfferCountsFromTheLedgersTime` now seals a block at each request for one, and not only at the first.

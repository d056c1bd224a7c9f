# 425. A trade was called void that a later key had made again

**Status: fixed.**

**Found by.** The [random test of references](../derived-ids.md#the-random-test), in 8 seeds of 500.

**How it showed.** A trade was in flight when its author's key was replaced, and a retry made it under the new key. The first then landed, void. A copy of the outbox from before the retry advised making the trade again.

**Cause.** Its slip named the first trade, and nothing looked for a second.

**Fix.** That verdict on a former key's trade first looks the order up under every key. The second trade may still be in flight, so a placeholder then takes its ID, and whichever is saved decides. Making the trade again instead was rejected: a caller that had been told "void" before the restoration has made it under a new reference.

**Cost.** Two look-ups for each key, and one more `refused` line in settlement, for each such verdict.

**Tests.** `TestATradeThatALaterKeyHasMadeAgainIsNotCalledVoid`, `TestATradeThatALaterKeyHasInFlightIsNotCalledVoid`.

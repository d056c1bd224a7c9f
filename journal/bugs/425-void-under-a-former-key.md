# 425. A trade was called void that a later key had made again

**Status: fixed in part.**

**Found by.** The [random test of references](../derived-ids.md#the-random-test), in 8 seeds of 500.

**How it showed.** A trade was in flight when its author's key was replaced, and a retry made it under the new key. The first then landed, void. A copy of the outbox from before the retry advised making the trade again.

**Cause.** Its slip named the first trade, and nothing looked for a second.

**Fix.** That verdict on a former key's trade first looks the order up under every key.

**Left.** The second trade may itself still be in flight. Saving a void trade under its ID would settle that, but would add a junk trade to every such verdict.

**Cost.** A look-up for each key, in that case alone.

**Tests.** `TestATradeThatALaterKeyHasMadeAgainIsNotCalledVoid`. `TestATradeThatALaterKeyHasInFlightIsNotCalledVoid` is expected to fail.

# 38. A saved trade was answered with `overloaded`

**Status: fixed.**

**Found by.** An independent review of the gateway and the save path, at 1724c7b.

**How it showed.** A review sent a saved trade again through a gateway that had not seen its block, while the dealers were shedding look-ups. The answer was `overloaded`, which the specification defines as "the trade was not sent on". The Go SDK was not misled, but a client that believed the table could have made a second trade.

**Cause.** The gateway learned from the block that the trade was a duplicate, looked up its receipt, and passed on the refusal of that look-up.

**Fix.** It answers `unavailable`, which means that the outcome is unknown.

**Tests.** `TestASavedTradeIsNotAnsweredAsOverloaded`, by frames and by Connect. Without the fix it printed `is answered with overloaded`.

**Cost.** None.

**Attempts to break it.** An independent review read the other ways in which a call for a trade ends. A trade that was sent on and then made to give way is told `unavailable`. A full gateway can still say `overloaded` to a trade that an earlier call saved, before it has read it, so the specification now says that the code speaks only of this call.

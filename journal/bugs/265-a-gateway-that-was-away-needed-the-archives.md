# 265. A gateway that was away saved nothing while the archives were down

**Status: fixed.**

**Found by.** An independent tester, a model, who paused a gateway over two handovers and stopped the S3 stores.

**How it showed.** Every `submit` failed with `this gateway has not caught up with the ledger`, until the gateway was restarted. That breaks P56.

**Cause.** `follow.Tail` learned that it should jump only from a reply with blocks. So it needed one archived block in order to skip them all.

**Fix.** It also searches for the tip once more than f nodes have failed it, and 5 s have brought no block. It jumps if it is two epochs behind, since nodes keep this epoch and the last.
A nearer tip is not jumped to, because a jump fails the trades in flight.

**Cost.** While over f nodes are down, a gateway makes one search in 5 s. With f down it makes none.

**Test.** `TestAGatewayThatWasAwayNeedsNoArchive`.

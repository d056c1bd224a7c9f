# 61. One lying gateway could keep `settle` and `find` behind for ever

**Status: fixed.**

**Found by.** An independent review of reading, settlement and the commands, at 1724c7b.

**How it showed.** A review had a gateway give one true block every 0.9 s, while the ledger made ten a second. Five seconds after the last of 100 trades, settlement had 21. There was no error, and no timeout fired.

**Cause.** A stream keeps to one gateway, and only slow trades counted against a gateway. Each answer came just before the call would have gone to a second one.

**Fix.** While a stream is behind by more than its patience, it moves to the next gateway after a page that gained less than twice the time that it took. The turn passes from the gateway that was asked first, not from the one that answered, or a liar that stands in for a dead neighbour would keep it. The TypeScript client has no streams.

**Tests.** `TestOneGatewayCannotKeepAStreamBehind`, with two gateways and with a dead third. Without the fix the first printed `settlement asked the gateway that drips 21 times for 30 blocks`.

**Cost.** A stream that is behind because its own link is slow, or whose clock is ahead, goes round all the gateways and so connects to each.

**Attempts to break it.** An independent review read the fix, and ran its test under the race detector on a busy machine. A gateway that gives blocks just twice as fast as they were made keeps its turn. A stream then does catch up, but takes as long as it was behind.

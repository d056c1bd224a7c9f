# 246. One slow gateway set the pace of settlement

**Status: fixed.**

**Found by.** `twice_peak` on the grid, at 653d9eb, where settlement fell 36 s behind.

**Cause.** Once answers took over 1 s, a stream sent its entries to all gateways in turn, and held its hedges back for 10 s. It yields in order, so it waited for the slowest gateway in every round.

**Fix.** The rotation passes over a gateway whose last entry took more than twice the median. [The journal](../proofs-first.md#settlement) has the records.

**Test.** `TestOneSlowGatewayDoesNotSetAStreamsPace`.

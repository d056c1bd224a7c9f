# 790. A slow link of the lab lost its last bytes

**Status: fixed.**

**Found by.** The lab's first test of sites, in which every trade was saved and none was heard.

The lab holds back a slowed connection's bytes, and sends them later. TLS sets a deadline for writes that has passed as it closes a connection, so the bytes that were still held were never sent.
An office closes each connection after its answer, and so every answer was cut short. The fault `slow` had the same flaw, but its connections are seldom closed. The product was not affected.

A deadline now spares the bytes whose writes have returned. `TestADistanceHoldsBothWays` fails without that.

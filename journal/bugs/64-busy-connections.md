# 64. A full gateway closed its busiest connections first

**Status: fixed.**

**Found by.** An independent review of the gateway and the save path, at 1724c7b.

**How it showed.** A review filled a gateway with idle controllers beside one that had over a thousand trades in flight. It closed two connections of the busy one and kept the idle ones, so those trades were dealt again elsewhere.

**Cause.** A member's second connection ranked behind every member's first, and the SDK opens one for each 512 calls.

**Fix.** A connection on which 64 calls are being served does not count against its holder's others.

**Tests.** `TestIdleConnectionsGoBeforeOneWithHundredsOfTrades`. Without the fix it printed `a connection with 512 trades in flight was closed, and 481 idle ones were kept`.

**Cost.** Members can keep about 1,300 connections from counting, since the gateway serves at most 83,968 calls at once.

**Attempts to break it.** An independent review looked, by reading only, for a way to keep many connections from counting. It found none beyond the stated cost.

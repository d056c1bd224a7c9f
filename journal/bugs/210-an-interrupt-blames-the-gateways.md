# 210. Ctrl-C blamed the gateways

**Status: fixed.**

**Found by.** A trial of the guides at 8315baf, as a new user would follow them.

A cancelled call ended as one that had timed out: "no gateway served the call in time [g0: no answer]". It now says that it was interrupted, and keeps its code.

`TestAnInterruptBlamesNoGateway`

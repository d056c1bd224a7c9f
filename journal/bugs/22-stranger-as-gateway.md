# 22. A stranger passed for a gateway while a node started

**Status: fixed.**

**Found by.** An independent review of keys and the handover, at 1724c7b.

**How it showed.** A review flooded a starting dealer over eight links that stated a gateway's ID and proved no key. Within 11 starts, the dealer took a delivery from that stranger as the gateway's.

**Cause.** Until a node has said how parties stand, `judge` in `internal/net/peer` sorts links by the ID that each states, so that they do not evict each other. It also returned that ID as the caller's. `serve` undid that if the node was still starting, but looked only after `judge` had returned, and `judge` can wait for a lock. A request that crossed the end of the start was served under any ID.

**Fix.** `judge` looks once whether the node has started, and itself returns a stranger if it has not. No unproven ID leaves it, whoever calls it.

**Tests.** `TestARequestThatCrossesAdmitIsAStrangers` forces the moment. Without the fix it printed `a method that is closed to strangers was served under an unproven ID`. `TestAStrangerPassesForNoGatewayWhileANodeStarts` is the review's flood against a whole node, for three starts. Without the fix it printed `in start 1 the dealer took a delivery from a stranger as one from gateway g0`. With it, 40 starts passed (`-impostor-starts 40`).

**Cost.** A node that is still starting no longer redials a peer at once when that peer calls. It waits for its backoff, which is at most a second.

**Attempts to break it.** An independent review read every use of a link's stated ID, and found none that serves a request under it. The first test failed again with the fix taken out. The review did find that a starting node took any number of links, which is [bug 99](99-links-of-a-starting-node.md).

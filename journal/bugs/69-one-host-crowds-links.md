# 69. One host with no key kept dealers and auditors out

**Status: fixed in part.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of links and catch-up confirmed it there.

**How it showed.** In a review, one address that kept 1,100 idle connections to a node, and dialled again when put out, kept a distant dealer from making any link. Fifty links a second shut out every other stranger, such as an auditor or a node that is locked out.

**Cause.** A node that was full of handshakes, or of strangers, closed the oldest link of the kind, whoever had caused the crowding.

**Fix.** It closes the oldest link of the origin that holds most. An origin is an IPv4 address or an IPv6 /56, as at a gateway. A first attempt counted exactly, and so let 32 idle links from 32 addresses shut out an auditor: one that called on two lanes held most, and evicted itself. Up to eight links now count as equally few.

What remains is a flood from several origins that each stay within eight links. By arithmetic, four origins can keep evicting strangers, and 128 can keep evicting handshakes. Links that have standing are never touched. A caller that has proved nothing can be told from the flood only by its address, so a finer count would raise the number of addresses that it takes, and no more.

**Tests.** Without the fix, `TestOneHostCannotKeepOutADealer` printed `the dealer's handshake was evicted`, and `TestOneHostCannotKeepOutAnotherStranger` printed `the auditor was put out`. `TestSquattersDoNotMakeAStrangerEvictItself` guards against the first attempt. The review's two timed attacks were run again, and passed. `TestManyHostsCannotKeepOutAStranger` shows what remains, and is expected to fail.

**Cost.** Callers that share an address with a flood, as behind one NAT, give way with it. A full node counts its links by origin at each new one.

**Attempts to break it.** An independent review took the fix out, and both tests failed again. It found two more ways to crowd a node's links, and mended them: honest nodes that shared a seed ([bug 3](03-forwarded-addresses.md)), and strangers at a starting node ([bug 99](99-links-of-a-starting-node.md)). By reading, a liar whose name resolves to an honest node has honest callers crowd it from their own addresses, so the flood that remains needs no addresses of the liar's own.

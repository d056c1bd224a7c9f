# 69. One host with no key kept dealers and auditors out

**Status: fixed in part.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of links and catch-up confirmed it there.

**How it showed.** In a review, one address that kept 1,100 idle connections to a node, and dialled again when put out, kept a distant dealer from making any link. Fifty links a second shut out every other stranger, such as an auditor or a node that is locked out.

**Cause.** A node that was full of handshakes, or of strangers, closed the oldest link of the kind, whoever had caused the crowding.

**Fix.** It closes the oldest link of the origin that holds most. An origin is an IPv4 address or an IPv6 /56, as at a gateway. A first attempt counted exactly, and so let 32 idle links from 32 addresses shut out an auditor: one that called on two lanes held most, and evicted itself. Up to eight links now count as equally few.

That left floods from several origins that each stay within eight links: by arithmetic, four could keep evicting strangers, and 128 handshakes. So a node now knows up to two origins for each listed node and gateway: where its address leads, and where it last proved its key from. The oldest eight handshakes of a known origin are outside the count, so no number of other addresses can end them, not even those of lying nodes. Strangers from known origins have 32 links of their own. A flood from elsewhere thus cannot put out a node that is locked out, and honest nodes that a liar steers there cannot put out an auditor.

Four origins could still put out an auditor, and four of lying nodes one that is locked out. So the 32 links now bound only origins that hold over eight. A known origin that stays within eight never loses a link, and unknown ones have 1,024 together. That ends the liars' flood, and makes the other take 128 origins. Strangers can now hold 16 times as many links and open calls, besides those from known origins. What that costs a flooded node was not measured.

**What remains.** Links that have standing are never touched, but a caller that has proved nothing can be told from a flood only by its address.

- 128 unknown origins can keep evicting strangers from other unknown ones, such as auditors and the authority's commands. Running those on a node's machine avoids that flood.
- 128 origins can keep evicting the handshakes of a peer whose origin is not known. That is one that calls from another address than its listed one, or is listed by a name that this node has not dialled, until its first link since this node started.

Two more rules were thought through and not built. Evicting idle links first would pass the test below, but a flood need only keep a call open. Ranking origins by how often they dial would let a few idle squatters shut out an honest caller that dials often.

**Tests.** Without the fix, `TestOneHostCannotKeepOutADealer` printed `the dealer's handshake was evicted`, and `TestOneHostCannotKeepOutAnotherStranger` printed `the auditor was put out`. `TestSquattersDoNotMakeAStrangerEvictItself` guards against the first attempt. The review's two timed attacks were run again, and passed. With no origin known, `TestManyHostsCannotKeepOutADealer` printed `the handshake from 127.1.3.233/32 was evicted`, and `TestManyHostsCannotKeepOutAStrangerAtAListedAddress` and `TestListedHostsCannotKeepOutAnAuditor` printed `the auditor was put out`. `TestAPeerThatMovesAddsNoRoom` bounds what a liar gains. `TestManyHostsCannotKeepOutAStranger` and `TestListedHostsCannotKeepOutAStrangerAtAListedAddress` fail with 32 links for all. `TestHundredsOfHostsCannotKeepOutAStranger` shows what remains, and is expected to fail.

**Cost.** Callers that share an address with a flood, as behind one NAT, give way with it. A full node counts its links by origin at each new one. Each lying node can hold 16 more handshakes open.

**Attempts to break it.** An independent review took the fix out, and both tests failed again. It found two more ways to crowd a node's links, and mended them: honest nodes that shared a seed ([bug 3](03-forwarded-addresses.md)), and strangers at a starting node ([bug 99](99-links-of-a-starting-node.md)). By reading, a liar whose name resolves to an honest node has honest callers crowd it from their own addresses, so a flood needs no addresses of the liar's own.

An independent tester of a41527e flooded one of three dealers that were all needed, on real processes, and restarted it and a peer meanwhile. Against up to 3,200 idle connections, unfinished handshakes or strangers' links, from 1 to 2,000 origins, saving resumed within 2 s of each restart. Under every flood the node stayed below 1,100 descriptors and 180 MB, and the descriptors were freed afterwards.

Floods of 16,000 to 18,000 idle connections did keep out a known origin, because they fill the kernel's queue, where no room is kept for it. From four or 2,000 origins, the peer's restart stopped saving for 2.4 to 22.5 s in 14 tries, and for over 30 s in four more. From one origin it took under 3 s, but `sealed status` failed in 9 tries of 20. With the flood aimed at another node, restarts took at most 3.5 s. The machine was very busy: the node accepted only 800 to 1,800 connections a second, and had a quarter of a core in the one run that measured it. No idle machine was tried, and no liar that chooses its origins.

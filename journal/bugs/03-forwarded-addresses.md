# 3. Liars who forwarded their address to an honest dealer all but stopped saving

**Status: fixed.**

**Found by.** An independent review of what an operator runs, at 1724c7b.

**How it showed.** A review had f lying dealers pass the bytes that arrived at their own addresses on to one honest dealer. On real processes at 7 seats, one trade was saved in 30 s, where the control with silent liars saved 100 in 10 s. The liars needed no control of the network.

**Cause.** A dialler proved its keys to whoever answered. The honest dealer took each forwarded link for one of the caller's own, and since it keeps eight links of a caller, it closed the real ones. That cut off one dealer more than a quorum can spare.

**Fix.** The dialler hears the other end's introduction first, and proves no key until that states the ID which it meant to reach. A liar that passes bytes on cannot change what the honest node states, and a liar that ends TLS itself gets proofs that hold on no other link. A node that is starting states its ID late, and is shown the keys then, on the same link. The review's fix left seeds out, since they have no ID, so that a lying seed could do the same to those who ask it. Seeds are now shown no keys at all. All that is asked of them is public.

**Tests.** `TestLinksMeantForOthersDisplaceNoRealLink` has a lying node and a lying seed. Without the fix both printed `the real link was closed`. `TestKeysAreShownOnceThePeerStatesItsID` covers the starting node. `TestLiarsThatForwardTheirAddressesDoNotStopSaving` is the review's attack on real processes. It asserts real speed, so `make test-mob` runs it and `make test` does not. Without the fix, at 4 seats and for 10 s, it printed `1 trades in 10s, longest wait 9.866s`. With the fix, at 7 seats, it printed `298 trades in 30 s, longest wait 161ms, 23949 connections forwarded`.

**Cost.** The frames and the round trips before a first answer are as before. A node or gateway is a stranger to its seeds, so it has four calls at a time there, on one of the 32 links that strangers share.

**Attempts to break it.** An independent review tried hundreds of nodes on one seed, and found a new fault. Every node of an idle ledger asks its seeds every 15 s, now as a stranger, and dialled again for 10 s whenever it was put out. So more than 32 such nodes kept putting out each other, and any auditor or newcomer. With 96 callers on real links, `TestThoseWhoHaveAskedASeedDoNotCrowdIt` printed `the auditor was put out`. A link that a seed has closed is now dialled again only for a new request. A second reader looked for a request that the mend could strand, and by reading found none: one that meets a closing link fails at once, and the next dials again. The test passed 17 times of 17 under the race detector on a busy machine. When more than 32 nodes ask one seed at the same moment, another stranger still loses its link, and has to ask again. By reading, the review found no way to have keys proved on a forwarded link. Such links do take places among the strangers', which is [bug 69](69-one-host-crowds-links.md). The first test failed again with the fix taken out.

# 700. Nodes that returned together kept an old share while the archives were down

**Status: fixed.**

**Found by.** An independent tester, a model, by reading. A developer, also a model, then showed it on real processes.

**How it showed.** A pool of four returned after eight handovers, while the archives were down and only two other nodes ran. Its ex-dealer still had its share 40 s later. The order of the answers decides, and in one run with a pool of three the share went after 5 s.

**Cause.** With no old block to be had, a node erased only if most of those that answered proved a far later committee. Those that lagged with it counted as denials.

**Fix.** That of [bug 630](630-erasure-needs-an-archive.md), with which one honest node's proof is enough. The denials still count, since they are what holds off a thief of the chain key.

**Tests.** `TestNodesThatLagTogetherPutOffNoErasure` failed before the fix.

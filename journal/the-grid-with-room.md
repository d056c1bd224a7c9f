# The grid with room

## The question of the third cluster, written before it

On [the second cluster](whole-deals-on-the-grid.md#the-second-cluster) a pool's four-core machine was three quarters full in calm, so every host that lost a quarter of its cores fell out of the quorum, and every other dealer paid for its spares.
[The model](what-a-batch-waits-for.md#a-model) says that room alone nearly halves a batch's wait. Since then a returning site, the handover and the office have been changed, and each was shown only at a few percent of the rate.
Do `crest` and `site_outage` keep their limits at full size when the machines have room? Is `peak` as fast as in d4cfc1f8 on the same machines, and what does `siege` cost now?

The smallest cluster that gives the pools room through a lost site has 64 machines of eight cores for them, since a lost site more than doubles their bytes. The 20 gateways get six cores each, since 15 must carry the load.
The four offices have eight, which is the most on offer. The clients get 36 machines, of which two hold little but the two busiest members, and one more machine follows settlement and checks.
So **these machines are larger than the second cluster's,** and a gain over it is not the code's alone. The steps were rehearsed on one machine, with four dealers in 15 network namespaces.

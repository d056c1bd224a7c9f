# 21. One dealer named both parties of a trade by their order of gateways

**Status: fixed.**

**Found by.** An independent review of secrecy, at 1724c7b.

**How it showed.** A review ran one dealer that only took notes, beside 8 honest gateways and 40 members, and delayed messages. It named the author of 37 to 40 trades of 40, and the counterparty of 31 to 37. That is inside the fault model.

**Cause.** The Go SDK drew one order of gateways when it connected, and kept it for trades and reads. Dealers see a slow call come by one gateway after another, so the order was a lasting name. A gateway that had failed also stayed last until it was next used, and for 60 s in TypeScript, so dealers could write a mark into a member.

**Fix.** Only the first gateway lasts. The rest are shuffled for each call, and one that has just stood in or just failed bears on the order for 10 s. TypeScript, which already shuffled, shuns for 10 s. It still remembers a stall for 60 s, but only to leave that gateway early if it is silent again. Shuffling alone left a connection behind at each gateway that was hedged to, and `TestAControllerThatMovesOnLeavesNoConnectionBehind` then failed in 12 runs of 40. So a connection to any gateway but the controller's own is now closed after 10 s without a call, and that test passed 100 runs of 100. The first gateway still shows, as the threat model says, and a mark lasts while dealers go on slowing a member's calls.

**Tests.** Without the fix, `TestNodesCannotNameThePartiesByTheirOrderOfGateways` printed "one dealer named the author of 38 and the counterparty of 33 of 40 trades", and with it 1 and 2. `TestOnlyAControllersFirstGatewayLasts` printed "gateways take only 6 of 26 places in the order". TypeScript's "a gateway that failed is avoided for ten seconds only" failed. `TestAControllerStaysWithAGatewayThatIsSeldomSlow` demanded that no hedge go to the third gateway, which is to demand a lasting second one. With the same workload it now demands that all other gateways together get at most one copy of each slow trade, where it had let the second get any number.

**Cost.** A hedge mostly costs a handshake. After 10 s a hedge may go again to a gateway that is down.

**Attempts to break it.** An independent review read both SDKs for any other state that outlasts a call, and for a close that could cut a call short, and found only the marks that are named above. It mounted no new attack. It checked the change to `TestAControllerStaysWithAGatewayThatIsSeldomSlow`: workload and timing are the same, the bound of 16 copies is exactly the number of slow trades, and so a hedge to a third gateway still fails it unless another slow trade got none. It passed 200 runs of 200.

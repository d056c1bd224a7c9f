# 712. An operator that had once listed a gateway could add or replace no node

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with a control. It was a regression since e4252846.

**How it showed.** That build let an operator of nodes list a gateway. Even after `remove-gateway`, `replace-node` and `add-node` refused its descriptor.

**Cause.** The check of roles read only the descriptor, out of which no command takes a process.

**Fix.** An operator that has nodes may list more once the ledger has none of its gateways. It still gets no gateway admitted.

**Tests.** `TestAnOperatorWhoseGatewayWasRemovedAddsNodesAgain`. The check that it calls is new, so only the tester's case shows the earlier refusal.

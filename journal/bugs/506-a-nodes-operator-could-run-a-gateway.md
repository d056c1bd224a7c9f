# 506. Nothing kept a node's operator from running a gateway

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading the guides.

**How it showed.** A descriptor could list both. That operator then saw who trades, which P11 keeps from nodes.

**Cause.** Only a sentence of the guide said not to.

**Fix.** `genesis assemble` refuses it, and so does every proposal that takes a descriptor. The first fix left out those that add nodes, as a tester showed. Ledgers that have such a gateway go on. One firm under two operators' keys cannot be seen, and is for the authority to judge.

**Cost.** A script that made both in one folder needs a second one.

**Tests.** The transcript `roles`.
